# A fork of a database that a relay had just taken over failed `verify` for good

**Found by** the independent check of the promises on d4e1351d, with two relays for each database, in one round of planned and unplanned handovers.

**How it showed.** `verify` said that a fork's history had been rewritten: its first commit did not follow from the version that was forked. Every row was right. The fork was made 0.2 s after a relay had taken its parent over.
In a round of the fault check, `log` showed no digest for the newest commit, just after such a takeover.

**Cause.** A relay keeps the commits of the last fold in its memtable, and hashes only in spare time. One that took over went on hashing from the fold, so the commits before that had no digests in memory, which hid
those in the layers until the next fold. A fork of such a version took its parent for one with no chain, and began a new one. A standby that is no relay reads the log afresh after a fold, so 0.1.0 does not have this.
The test gives the same broken link. That the rounds met it in just this way is inferred from their logs.

**Fix.** A takeover drops the folded commits from the memtable unless all have their digests.

**Test.** `a_relay_that_takes_over_has_the_digests_of_commits_that_were_folded_before_it_hashed_them`.

**Cost.** After such a takeover, a snapshot from before the last fold is read from the layers, as after a standby's. That was not measured.
