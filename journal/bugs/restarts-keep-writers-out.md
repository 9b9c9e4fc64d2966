# A lone server that kept crashing never took a write

**Found by** the test suite, in which a test never ended.

**How it showed.** Once `RETURNING` could reclaim its reservation, `rows_match_a_serial_run_through_crashes_and_switches_of_validation` never ended. It kills its
server every 4 s.

**Cause.** A restarted server waited 2.2 s for its own earlier lease, and only then began the grace period of 3 s for reservations. It was killed before that
ended, so the next one found the same generation in the manifest, and began again.

**Fix.** The embedded store is locked by the one process that has it open, which proves that the earlier one has ended. So its lease is revoked at once. The
grace period is as long as before.

**Test.** That one, unchanged.

**Cost.** None. A lone server now serves reads 2.2 s sooner after a crash. One that lives for less than the grace period each time still takes no writes.
