# A cache disk that hung stopped folds, or all of a server's commits

**Found by** an independent tester, on 67125d3, with two scripts that are now in `load`. They freeze a file system, and need root.

**How it showed.** With a relay, a database was never folded again, and its commits were refused after 256 MiB (`hung_cache_disk_stops_relayed_folds`). With writers that waited for each other, no database of that server saved anything
(`hung_cache_disk_stops_log_thread`). `status` passed in both.

**Cause.** An owner copied a relay's layer to its disk with no limit, before it published it. And a request that a durable commit woke was spawned on the log's own thread, where work for the disk is done in place.

**Fix.** The copy gets 250 ms, and as long again for each 16 MiB. The log's thread wakes requests on the shared runtime.

**Test.** The two scripts.

**Cost.** A layer whose copy is slow is first read from the pack store. The hop to another thread was not timed.
