# An index that is built while its table is written

## The problem

With [its trees locked](large-transactions.md), `CREATE INDEX` no longer stops other tables, but it stops its own from start to end. With 300 MB and eight writers of that table, the longest write took 4.7 s of the build's 4.8 s at 23cab19.

Now it takes 0.15 s of 7.5 s, in one run of debug programs on a busy machine. Each of the eight writers lost one attempt, to the change of the schema.

## Why it is sound

An index is a function of its table's rows, and the statement tells the application only that it has succeeded. So it may commit later than its snapshot, with the index that SQLite would have built then.

The owner needs no new rule for that. The client keeps the set of the table's pages up to date as it catches up, and its commit names the last version that it has caught up with, and all those pages, as read.

## The choices

**Who makes the entries.** Our dry run knows much of SQLite's arithmetic, but not all of its functions. Inserting the changed rows into a scratch table with SQL would run its constraints and affinities a second time, and could not give a row that is older than a column.
So the rows' records are put into a scratch file byte for byte, and the very same statement builds the index there.

**Finding the changed rows.** Following the parents of each changed page would need a map of the whole table. But a page that has not changed is still in its tree, so the changed pages whose parents have not changed lead to all the rest.
Only an update that changes an overflow page alone needs a map, which is made when the first such update is met.

**The upload leaves a backlog of its own.** It takes seconds, so the table can't be locked for it, and a staged page can't be altered. Several staged layers in one commit would have changed the log, the fold and backups.
A record could already free a page that it stages, though. So changed pages move to new numbers, are added to the same upload, and the commit *discards* the old ones.
The discarded pages are holes, which later commits fill. The owner keeps eight bytes for each staged page, so that it need not take the client's word for the checksum.

**Inside a transaction, only if that says so.** After `BEGIN`, the next statement may read the table or the new index, and would then see the old snapshot of a table that it had left to others. It would lose, and migrations are seldom retried.
To catch up before such a statement was weighed and not built. The snapshot would have to move, and it can't once others have grown the file past its padding, which a long build gives them time to do. So it could not be sure either.

Those who know what is to come run `PRAGMA pagefold_online_indexes`. `sql` and `migrate` have the whole file, and run it again under the lock if that try loses. Django ends each migration with a check of all foreign keys, which reads nearly every table.
So our backend holds the indexes back until it has seen that the migration only adds to the schema, and then leaves that check out.

The pragma is only advice. A transaction that uses the table after all is validated like any other. A `CREATE UNIQUE INDEX` that fails counts as such a use, since it has told the application that there is a duplicate.

**Holders of the exclusive lock go on too.** They used to wait for every large transaction, so a site under `writers=one` or the middleware gained nothing. Now they wait only for the last round.

It is built under its table's lock if it uses a function or a collation of the application's, if the file is in UTF-16 or an old format, and after an attempt that could not catch up. A duplicate in a UNIQUE index is such a case, and the next attempt gives SQLite's own error.
If the writers are faster than the catch-up, the table is locked after three rounds that were hardly shorter than the one before.

## Under load

Beside `bench peak`, an index of 1.4 GB on `bookings` was lost after 76 s: the owner could no longer tell what had changed since its snapshot.
From reading the code, it had looked that up only as far as the validator's horizon, which moves with each commit. It now looks as far as the head, and a request for protection never loses for this.
The next build took 25 s and one attempt, but on a quieter machine, so that does not prove the cause. No test in the suite covers it.

## An index of 3.7 GB

`scripts/bench-index` builds one on `bookings` beside `bench peak`. Each row is one run.

| | where | build | longest write to another table | to its own |
| --- | --- | --- | --- | --- |
| staged in one go | 32 cores, a cluster with Ceph, 1 ms, 5,900 a second | 113 s | 0.11 s | over 15 s, when the traffic ended |
| in portions | the same, but the host withheld 1,500 s of processor time | 154 s | 24 s, before the commit, and as long for reads | the same |
| in portions | 7 cores, one server, 3,000 a second | 46 s | 2.6 s | 2.6 s |
| in portions | the same | 42 s | 1.4 s | 1.4 s |
| in portions, at 2ad54973 | 32 cores, a cluster with Ceph, 1 ms, 5,800 a second; the host withheld 550 s of processor time | 123 s | 2.65 s | 2.67 s |

**The first run had more pages to discard than the log could list,** which was 98,304. The writes during its upload alone made 117,000 pages anew. So it staged the whole index again under its table's lock, for 23 s.
The log now takes a bitmap of up to half a million. And the index goes up in portions of 256 MB with a catch-up after each, since a page that changes before it is staged costs nothing. The two were not measured apart.
The last round, which has the lock, then took 4 and 8 ms. The third run's file passed `integrity_check`. The second was overloaded throughout, and shows nothing.

**What is left comes after the commit.** In the fourth run every kind of transaction was slow for the next 6 s, and reads as much as writes, while a separate writer with a small cache waited 0.3 s.
The likely cause is that so large a commit makes all 200 processes drop their caches. They need not hear of pages that were vacant before. That has not been tried.

**The fifth run misses both aims,** which are 1 s for another table and 2 s for the index's own. It had `--seconds 150`. The database grew by 4.19 GB, the index was built online at the first try, and the file passed `integrity_check`.
Every kind of transaction, reads too, had a p99 of 1.8 to 1.9 s and a longest wait of 2.6 to 2.7 s, which does not look like the table's lock. The script does not say when the waits came, so the host may have caused them as well as the commit.

## An independent check

The serial replay's rounds are in [large-transactions.md](large-transactions.md#an-independent-check). They built 575 indexes online, 191 of them while the server was being killed.

A differential run against Debian's SQLite drew 300 cases from seven layouts of a table, 25 terms, four page sizes and values of every type, with collections and restarts before the commit. It built 451 indexes online, and all were right.
Fifteen transactions were busy for no conflict, all with pages of 64 KB, of which the commit has room for only six.

Two rounds of the fault check reached the last catch-up 17 times, and found no unsound file and no lost commit. In the first, the checker took an empty commit for the maker of a version.
In the second, `at=` was refused 20 times after a server had restarted with its clock ahead (seed 4702, `--only Server,AllServers,Clients`). That has not been looked into.

Of 19 rules that were broken on purpose, no test noticed four: NULLs in a unique key, a change to an overflow page alone, another connection's view of the sequences, and numbers that others have taken. Each has a test now.
The first two tries at the last passed without the fix, since the commit was over before its numbers had lapsed.

## An independent check beside crashes

For 50 s, one process built and dropped indexes of a table of 60,000 rows and of one with AUTOINCREMENT: unique, partial and of expressions, alone and in pairs beside an insert.
Seven processes wrote both tables, one of them with `writers=one`, and five read them. The server was killed three times. In 37 rounds, 33 indexes were built online.
`PRAGMA integrity_check` passed after each round, the 15,148 commits had consecutive ids, and the transfers summed to zero. Six rounds also updated a row of the first table, and six commits were busy.

## An independent check of the portions

This was a reading, with no run of an index over 256 MB, and it found no fault. A portion is the lowest of the unstaged pages, and spare numbers lie above all pages, so batches still rise. Every page on the way to
a change is visited, so links are mended whichever end has been staged. The last round stages all that is left. An ordinary commit frees at most 4,096 pages in the log, so it writes no bitmap before the upgrade is complete.
