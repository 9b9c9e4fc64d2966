# A follower took writes after a recovery in place

**Found by** a reading of the code, for the same mistake as in [the source](recovered-source-takes-writes.md).

**How it showed.** After the loss of its commit store, `recover` made its copies writable, and the source was not fenced.

**Cause.** Only the commit store knew that it was a follower.

**Fix.** Its ties are in the pack store too. The recovery takes them on, and is refused until a promotion.

**Test.** The two that begin `a_follower_that_has_lost_its_commit_store`.

**Cost.** `follow` starts only if every cell of the follower takes a put.
