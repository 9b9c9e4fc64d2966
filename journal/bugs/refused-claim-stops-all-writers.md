# A claim that was refused after a failover stops every writer

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** `client/refused_claim_stops_all_writers`. A process was cut off with an `INSERT … RETURNING` open, another writer took its id, and it came back in a later owner's grace period.
Nobody could write to the database for as long as that statement was open, and then until its commit had timed out. It came with the fix of
[failover-loses-returned-row](failover-loses-returned-row.md), and 0f4ad6b does not have it.

**Cause.** The extension sends a refused claim again with each heartbeat, and each claim lengthened the grace period. The claimant's own commit waited for
that period to end.

**Fix.** A claim lengthens the grace period only when a page has to be read from the store for it, so one that is repeated adds nothing. All claims
together add at most 30 s, whatever clients send. The extension still repeats a refused claim while the period lasts, since what was in its way may go.

**Test.** `a_claim_that_is_refused_again_and_again_does_not_keep_writers_out` in `tests/tests/security/locks.rs`, and the unit test
`claims_lengthen_a_grace_period_only_so_far`.

**Cost.** A true holder loses its predicate lock if the store is so slow that the claims' pages take more than 33 s to read. Not measured.
