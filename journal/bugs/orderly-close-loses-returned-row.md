# A connection that was closed in good order lost a row that `RETURNING` had given

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** With better-sqlite3, `node:sqlite` and APSW beside other writers, when connections were closed in good order between a statement's row and its reset, as a proxy may do.
The driver ignored the reset, and only the next use failed. Resets lost nothing.

**Cause.** The owner took the close for a death and ended the reservation at once, [unless it knew of a proxy](reset-connection-loses-lock.md). Another writer then took the id.

**Fix.** A predicate lock stands for 1.5 s however its link ends, and its holder reclaims it. A small statement has one after its first runs in a process.

**Still open** for a statement that has the exclusive lock. That is promised to be free at once when its holder dies, and the request for it does not say whether it is for `RETURNING`.
The case `close` of `client/returning_row_is_lost` shows it.

**Test.** `a_row_that_is_out_is_kept_for_a_short_time_though_its_link_is_closed_in_good_order`.

**Cost.** If a process dies with a predicate lock, or its token is revoked, the commits that clash with that wait for 1.5 s.

**Since then** [a change of design](../holders.md) has replaced this fix, or settled what it left open.
