# `recover --release` failed though nothing was lost

**Found by** an independent test of backups.

**How it showed.** It failed for good over a deleted parent after two disasters, and for a while over a fork whose drop was over, beside a held database.

**Cause.** A repair put back packs in a deleted parent's folder without its tombstone, so they later passed for those of a lost database. And adopting a held database set a lone server's count of time back before the expired drops were ended.

**Fix.** A server stores the tombstone again before it mends such a pack. Expired drops are ended before any adoption.

**Test.** `release_fails_for_ever` and `release_waits_for_expired_fork`, in `tests/scenarios/backups`.

**Cost.** One more listing for each pack that is mended.
