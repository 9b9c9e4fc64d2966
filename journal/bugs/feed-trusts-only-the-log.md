# The feed knew drops and undrops only from the log

**Found by** an independent test of the operator's tools.

**How it showed.** It missed a drop from just before a recovery. An `undrop` of a database that was older than its window ended a feed on a follower, and any feed with `--subject`.

**Cause.** A recovery loses the log's end, and a follower logs no `undrop`. With a subject there is no snapshot to begin with.

**Fix.** The list of dropped databases is a record too. A live database that has been dropped since it was created is back. With a subject the feed begins at the oldest version, if that is from before it came back.

**Test.** `regions/feed_misses_drop_after_recovery`, `regions/undrop_ends_feed_on_follower` and `erasure/undrop_ends_feed_of_one_subject`, which failed before.
