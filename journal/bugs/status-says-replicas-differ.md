# `status` could say that a sound group's replicas differ

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** `server/status_says_replicas_differ`: of many first calls of `status` at once, a few failed with "its replicas
differ on which keys there are", though each group had one member. Later calls succeeded.

**Cause.** `Checksummed::confirmed` took a key that was made between two reads for a dispute. It then wanted two answers that agree, which one member can't give.

**Fix.** The answer of the only member stands. Several members are compared a second time before they are taken to differ.

**Test.** `keys_that_are_made_between_two_reads_are_no_dispute`.

**Cost.** A real dispute takes one more read of each member to report.
