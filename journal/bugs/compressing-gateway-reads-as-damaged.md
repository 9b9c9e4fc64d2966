# Sound packs read as damaged behind a gateway that compresses

**Found by** an independent test of our assumptions about stores, on 5645dc8.

**How it showed.** With compression or encryption turned on in Ceph's gateway, cold reads gave `SQLITE_IOERR_DATA`.

**Cause.** A direct read took the gateway's first object for the pack's own bytes.

**Fix.** The same operation asserts that the object has neither of the gateway's attributes for those. If it has, the read fails, and goes to the gateway.

**Test.** `packs_that_cephs_gateway_has_compressed_are_read_through_it`.

**Cost.** Two comparisons in the OSD for each direct read. Behind such a gateway, a wasted round trip.
