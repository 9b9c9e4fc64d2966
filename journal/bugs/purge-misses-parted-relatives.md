# A purge missed relatives that had their own copies of its packs

**Found by** an independent tester: `purge_of_fork_skips_followers_relatives` and `purge_misses_fork_that_was_recovered_apart`.

**How it showed.** A purge succeeded, and an erased guest stayed in the packs of a sibling in the follower, or of a fork that another run of `recover` had brought back.

**Cause.** Databases that share no pack are found by the names of their origins. That looked only for descendants, and only in a follower.

**Fix.** Any two with a common ancestor that the token covers are relatives, in a follower and after a recovery.

**Test.** Both scripts, in `erasure`. They fail on 0.2.0.

**Cost.** Each purge of a recovered database reads every other's manifest, as in a follower.
