# The owner applied a change to whatever content its page had

**Found by** the review of two corruptions in 5645dc8: [a snapshot that moved](snapshot-moves-under-changed-leaf.md) and [a cursor's old pages](cursor-keeps-unproved-pages.md).

**How it showed.** Each was a slip in one client, and each damaged the database for every machine.

**Cause.** Validation shows that a page is the same in the commit's snapshot and in the newest version. Nothing showed that SQLite had worked from that content.

**Fix.** `CommitFrom` and `StageFrom` carry a hash of what SQLite was first given for each page that they rewrite or free. It is taken from the read set, and never from
the snapshot or the cache as they stand at the commit. The owner compares it with its own page, and refuses the commit with an error if they differ. A page that SQLite has
kept from its own commit is compared without its unused bytes, which the owner may have zeroed. A commit of rows needs none of this, since the owner makes its pages.

Sending the version at which each page was read would have cost nothing in most commits. But it would not catch a wrong cache, or a page that was kept across a commit.

**Not covered.** Pages read after a transaction's first 262,400, so that the hashes take no more than about 10 MB. Of the pages kept across a commit, overflow pages and any beyond 256.
Clients and servers of earlier releases.

**Test.** `a_change_to_an_older_content_of_a_page_is_never_applied`, and `a_commit_names_the_content_that_sqlite_had_even_if_its_snapshot_was_moved_wrongly`.

**Cost.** About 13 bytes and two XXH3 hashes for each page that a commit of pages replaces. The owner reads the pages that a staged commit replaces once more. A writer hashes
each page that it reads beyond its first 256, and after a commit those first ones that it has not changed. No round trip, and nothing in the log.
