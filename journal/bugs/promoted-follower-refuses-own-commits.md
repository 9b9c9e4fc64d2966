# A promoted follower refused the times of its own commits

**Found by** an independent test of the fixes to clocks.

**How it showed.** A source's date was 20 s ahead, and was put right. After a later promotion, `at=` was refused for the first 20 s of the new region's commits.

**Cause.** [An earlier fix](promotion-from-slow-clock.md) sends a doubt that reaches to the newest commit plus the step. A takeover cuts it off at the next owner's date, but a promotion did not.

**Fix.** A promotion ends every doubt at the latest that it may be then, or at the last time that the source has closed. Later commits that are dragged along note their own.

**Test.** `clocks/promoted_follower_refuses_its_own_commits`.

**Cost.** None is known.
