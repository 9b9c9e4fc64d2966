# A follower that was promoted under a fast date refused good versions

**Found by** an independent tester, in the fix that gave [each database a count](../a-count-for-each-database.md). Release 0.2.0 opens them.

**How it showed.** With the date 40 days ahead and a window of four minutes, a version of some seconds ago was refused as expired.

**Cause.** The window takes the date at its word for five minutes beyond the count, so that a restart reopens nothing. An adoption used to note its commits as dated too early, which undid that, and no longer does.

**Fix.** While the window has commits that another cluster may have dated, versions are refused by the count alone. Times are refused as before.

**Test.** `clocks/fast_promoted_follower_refuses_good_version`.

**Cost.** For one window after a promotion or a recovery, a version may open for up to five minutes longer.
