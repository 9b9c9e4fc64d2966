# A commit that was refused as overloaded ignored its busy timeout

**Found by** an independent tester of clusters, on bcdbedd.

**How it showed.** 200 writers each replaced a row of their own of 200 KB, beside a neighbour that read three times a second. 1% to 10% of the writes were busy within seconds, with a timeout of 60 s.

**Cause.** Beside a neighbour, commits of over 64 KB are paced, and all beyond 128 that wait are refused. SQLite tries again only for a transaction's first statement, and the client
gave the commit up at once.

**Fix.** The client sends such a commit again for as long as the busy handler allows, as it does one that finds no memory. A commit that is refused until the pack store takes the log
still fails at once, as in an outage.

**Test.** `a_commit_that_finds_the_server_overloaded_is_sent_again_and_saved_once`. The load above gave no busy error in three runs.

**Cost.** A refused commit is sent again every 40 ms. It needs the new extension.
