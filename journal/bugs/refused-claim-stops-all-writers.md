# A claim that was refused after a failover stops every writer

**How it showed.** A process was cut off with an `INSERT … RETURNING` open, another writer took its id, and it came back in a later owner's grace period.
Nobody could write to the database for as long as that statement was open, and then until its commit had timed out. It came with the fix of
[failover-loses-returned-row](failover-loses-returned-row.md), and 0f4ad6b does not have it.

**Cause.** The extension sends a refused claim again with each heartbeat, and each claim lengthens the grace period. The claimant's own commit waits for
that period to end.

**Fix.** Still open. Nothing has been tried. The extension should not repeat a claim that has been refused, and the owner should bound the period.

**Test.** `client/refused_claim_stops_all_writers`, which is expected to fail.

**Cost.** None, as nothing has changed.
