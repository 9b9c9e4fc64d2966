# A purge took the source for its follower

**Found by** an independent test of the fix that caused it.

**How it showed.** Where the follower's URL led to the source in the source's region, `gc --purge` purged that twice and said that the follower was purged.

**Cause.** [The purge](purge-misses-follower.md) did not check who answered.

**Fix.** The cluster there must have a database of the same date of creation, no follower of its own, and the follower's identity if the tokens may see that.

**Test.** `regions/purge_takes_source_for_its_follower`.

**Cost.** Four more requests.
