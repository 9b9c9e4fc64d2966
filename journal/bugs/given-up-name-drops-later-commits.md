# Giving up a name dropped later commits

**Found by** an independent test of the fixes to regions.

**How it showed.** A new cluster gave up a database that went on in the old one. `recover --only` from a later backup exited with 0, but brought it back as dropped.

**Cause.** The tombstone of [an earlier fix](given-up-database-comes-back-live.md) has the time as its sequence number, so it ended every checkpoint that the id would ever have.

**Fix.** Such a tombstone ends only a checkpoint that was last seen before the drop.

**Test.** `regions/given_up_name_drops_later_commits`.

**Cost.** This compares the dates of two clusters. If the old one's was ahead, a database that was given up soon after its last backup can come back live.

**Open.** An independent test of this fix found that a later checkpoint with no new commit is a second history too, so `recover` fails for that database (`regions/given_up_idle_database_fails_recovery`).
Comparing the drop with the last commit's date would cure that. We did not, since a hold or an `undrop` after the drop is no commit either, and would then be passed over in silence.
