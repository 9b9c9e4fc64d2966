# `recover --release` fails for a dropped fork that it has itself passed over (open)

**Found by** an independent tester of operations. 0f4ad6b does not have it.

**How it showed.** A lone server had a held database, and a dropped fork whose time was up but which was not purged when the commit store was lost.
All came back, but `recover --release` failed with "trial needs packs of ID, so recover it before any is released". A run 3 s later passed. Nothing is lost.

**Cause.** The command passes over the fork by the newest checkpoint's time. Adopting the held database then sets the server's count of time back, so `database_in` takes the fork for one that is still to come back.

**Still open, rank 3.** [The report is now printed](failed-release-hides-report.md). No fix of the refusal was tried. It errs towards keeping packs, and ends by itself.
[A tombstone for such a drop](expired-drop-gets-no-tombstone.md) would remove the cause.

**Test.** `backups/release_waits_for_expired_fork`, which is expected to fail.

**Cost.** None.
