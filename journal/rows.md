# Validating by rows

[design/rows.md](../design/rows.md) says how it works. This is why, and what else was tried. Ids have
[their own entry](ids.md), and so have [how much real SQL qualifies](generality.md) and [how it is tested](replay-of-rows.md).

## The problem

The first release kept aborts low by making writers queue for leaves, and a leaf takes one commit for each durable write. Two
studies made before this work measured what that costs. (Their figures are marked as such.) With 200 writers and 1 ms on every
link, `hot` made 4,338 commits a second against PostgreSQL's 14,801 (study). Applications with small shared tables made 200 to 700,
even where no two writers ever touched the same row (study). With the log in memory `hot` was only half as fast again (study), so
the log was not the cause. The unit of conflict was.

A VFS sees that a page was read, and not which of its rows. So something else has to say which rows a statement depends on.

## Bytecode, and not SQL

| | |
| --- | --- |
| **Parse the SQL, and derive ranges from `WHERE`.** The study's design, which passed its replay. | It needs a model of the schema, of affinities and of collations, and a rule for each construct. The study's rules left out joins, subqueries, triggers, cascades and partial indexes, all of which real applications use in their busiest transactions. Each would be another piece of SQLite's planner, written again. |
| **Follow the statement's program.** The study had rejected this on paper. | SQLite has already turned all of those into seeks and loops over b-trees. The owner needs no schema. What must be understood is one closed list of opcodes, and an unknown one means falling back. |

We chose the second without building the first, which departs from our rule of building both. The list of constructs decided it.
The study's two objections were real, and each has an answer.

*The listing may not be the plan that runs.* At first we listed it with `EXPLAIN`, and the objection proved right. Now the
statement's [own instructions](own-instructions.md) are read. Afterwards SQLite's count of opcodes must be one that the dry run allows,
and every change must be at a place that it foretold. Otherwise the statement counts as an ordinary one.

*Opcodes change between releases.* A release newer than the last that was tested is not looked into at all. That is a standing
cost: somebody has to raise the limit, and until then applications on that release get page validation.

The dry run has a gain that we had not looked for. It passes over the real rows, so a range ends where the scan did. `ORDER BY id
LIMIT 1` depends on one row and the gap before it, where its `WHERE` says the whole table.

**Bound values** have no getter. `sqlite3_expanded_sql` rounds reals, cuts a text at a NUL, can be cut short by a build option, and
took 45 ms for each megabyte of a blob. So the values are read from the statement's memory, at a place that is proved in a
scratch connection through public functions (`sqlite/internals`).

## Digests, and not two versions

In the study the owner compares a range's rows at the snapshot and at the newest version. That needs the old pages in memory under
the owner's lock, for a snapshot of any age. Instead the client sends a 128-bit BLAKE3 digest of each range, and the owner hashes
only the newest version. A new owner can judge any transaction with no history, and a row that was changed and changed back is no
conflict. It costs 16 bytes a range.

## The list of changes is the truth

A transaction that has waited for a lock must move to a later snapshot, or it has waited in vain. With pages that is possible only
if not a byte that it read has changed. With rows, its own pages are thrown away between two statements, when SQLite's cache is
empty, and made again from its changes (`transaction/rows/write_overlay.rs`). The same b-tree code then serves the owner and the client.

This made the worst bug of the work. An ordinary statement's dirty pages reach the file only at the next cache flush. The statement after
that cache flush had already been picked to go as rows, and when its snapshot moved, the pages were made again without the ordinary
statement's writes. Every benchmark's checks passed, since none mixes the two kinds in one transaction. The fault check lost 41
acknowledged writes in twelve seconds with no faults at all (173a931, fixed in 8437e34). A move now asserts that it may happen.

## The owner's lock

Commits are ordered one at a time. At first, hashing ranges and editing leaves were done under that lock, and were 11.5% of the
server's processor time in `hot`, of 16% for the whole of the sequencer. Now any thread does both beforehand on the durable
version, and notes the pages that each part read. Under the lock a part is done again only if one of those has changed
(`validator/precheck.rs`, dba8037). We have profiles from before and after, but no alternating runs of this change alone.

What is left under the lock is flat: no function has a fifth of it. On the 32-core benchmark machine at 7,000 commits a second,
the threads that read sockets still spent two fifths of their time spinning for it. That is the next limit.

## Locks: what went wrong

Each of these showed as aborts or as a starved writer, never as a wrong answer. The figures are single short runs with 100 writers
on a crowded machine, so only their size means anything.

| symptom | cause | cure |
| --- | --- | --- |
| `queue` lost 9%, and 32% with plain `BEGIN`; `blobs` 7 to 12% | A scan whose first page was missing had passed no key. It locked an empty range, and then took itself to hold the real one. | Empty ranges are not locked. 0%, 0% and 0.8%. |
| Half of `queue` went as pages | After a loss a transaction's later statements are ordinary, and that was taken for a sign that its kind needs pages. Writers of pages ignore range locks, which made more losses. | What follows a loss teaches nothing. |
| One counter lost 43% under a change of schema every half second | SQLite prepares each statement again without telling the trace callback, so it ran once as an ordinary one on every connection. | The failed run's end is heard, and the new program is planned then. 16%. |
| The same, still 16% | A change of schema inside `BEGIN` committed ahead of the 100 who were waiting, and they all lost. | It closes the entry queue, lets them finish, and moves its snapshot. 0%. |
| After one busy error inside a statement, a third of that connection's transactions failed for ever after | Poisoning a transaction has SQLite load the schema again, with the same cookie. Each statement was then prepared again unheard, which looked like a replaced trace callback, and poisoned the next transaction. | A run that ends at its check of the schema is taken back and planned again, whatever the cookie. |
| Some writers made no commit in five seconds | A process knows nothing of a statement the first time, and locked what it read in case a write followed. So 200 new processes queued for rows of a table that nobody writes. | Such a lock counts only in a tree that has lately been changed. |
| AUTOINCREMENT had a p99 of 1.5 to 2 s on separate machines | When the page of `sqlite_sequence` was missing, SQLite's look at it counted as a read, and was locked. | It never is. 67 to 163 ms, though on a larger database. |

**Strict order wastes a busy range.** Stays overlap, so in strict order each waits for what its predecessor waits for, and one
popular resource runs nearly one at a time. A newcomer may therefore pass those who wait, until they have waited a while. That was
15 ms at first, which on separate machines is less than one transaction, so the order was strict after all. It is now the time of four
transactions. `hot` with random keys then went from a p99 of 300 ms to between 50 and 95, at 5,800 to 8,200 commits a second against
6,700 before. Other changes were made between those runs.

## What became of the old mechanisms

**Dividing leaves is gone** (49887cd). It helped only rows that are updated in place, which is what rows do best.

**Concurrency limits and escalated locks stay**, for transactions that fall back. An escalated lock used to close when a concurrency limit
had been shut for 128 attempts, and then stayed for a minute whatever happened. Now a page has an escalated lock only if it has cost
attempts *and* a tenth of the last commits have rewritten it, and it stops being one as soon as they don't. All settings are in
`scheduling/tuning.rs`.

**Tried and removed: page locks for transactions that may only read.** In `fts5` with plain `BEGIN`, a delete begins with the same
query as a search. It reads the index's structure with no page lock, and then always loses, which is 26% of all attempts. In 6f3005b such
transactions locked pages from the start, ahead of the line. Aborts fell only to between 12% and 20%, commits fell by a third, and the
median read went from 0.8 ms to between 2 and 5. It also made readers wait. That case is still open.

## What is open

**Writers of pages pass writers of rows.** A page lock on a leaf does not wait for the range locks or rowid allocations in it. Where the two
kinds share only a page, that is right, and nobody loses. Where they want the same row or the same next id, the writer of pages wins. With 2
of 40 processes held to pages by a trace callback, the other 38 lost about half of their attempts, both on one counter and on plain inserts.
Commits a second were about those of page validation. The study's cure is to have a page lock on a leaf lock the keys between its dividers,
and a page lock on a last leaf would also have to take a rowid allocation. Turning rows off for the whole database while this happens would
be simpler, but one ordinary insert a second would then keep it off for good. Until that is built, `validation pages` suits a database whose
busy rows are also written by extensions of the previous release.

**`fts5` with plain `BEGIN`**, as above, and **the owner's lock.**

## Where it stands

Commit 3261aad against the first release, 918622f, alternately, three times each, on an otherwise idle 32-core machine. There are 200
writers and three replicas with fsync, and packs are in a folder. Each run counts 5 s after 2 s of warm-up. "Far" has 1 ms on every link.
PostgreSQL and the local file ran in the first release's turns. No run had a wrong answer. The figures are commits a second.

| `pagefold bench` | 918622f | rows | aborts | write p99 ms | rival |
| --- | --- | --- | --- | --- | --- |
| `hot`, far | 3,000, 3,064, 2,782 | 5,505, 7,400, 6,568 | 0.0% | 85, 66, 63 | PostgreSQL 9,227, 5,542, 10,184 |
| `slow`, far | | 6,302, 7,892, 6,645 | 0.0% | 309, 76, 111 | PostgreSQL 7,859, 6,879, 7,403 |
| `hot --mb 4`, far | | 4,558, 3,870, 4,298 | 0.1% | 489, 565, 487 | |
| `hot --keys autoincrement`, far | 145, 129, 140 | 6,675, 7,093, 6,586 | 0.0% | 63, 75, 74 | |
| `hot --keys serial`, far | | 7,091, 7,260, 7,424 | 0.0% | 71, 62, 77 | |
| `slow --keys autoincrement`, far | | 6,212, 6,749, 6,166 | 0.0% | 85, 68, 238 | |
| `peak --keys autoincrement`, far, of 5,900 offered | | 5,745, 5,854, 5,837 | 0.0% | 27, 29, 27 | |
| `log`, far | | 10,557, 10,676, 10,199 | 0.0% | 28, 28, 30 | |
| `returning --ids loose`, far | | 6,507, 7,727, 4,906 | 0.0% | 643, 500, 1,499 | |
| `hot` | 6,363, 4,926, 6,661 | 8,442, 9,925, 9,409 | 0.0% | 48, 40, 42 | |
| `hot`, one writer | 394, 391, 411 | 282, 355, 350 | | 7, 5, 5 | |
| `summaries` | | 19,643, 20,238, 20,869 | 0.0% | 18, 17, 16 | WAL file 5,323, 5,611, 5,368 |
| `settings` | | 10,357, 10,517, 11,063 | 0.0% | 33, 33, 31 | WAL file 4,789, 5,037, 4,783 |
| `orm`, with its reads | | 19,762, 16,746, 20,640 | 0.0% | 23, 28, 23 | WAL file 3,746, 3,562, 3,381 |
| `triggers` | 5,348, 5,632, 5,582 | 9,399, 11,070, 9,771 | 0.0% | 38, 29, 35 | |
| `autocommit` | 1,268, 1,317, 1,572 | 3,371, 4,009, 3,536 | 0.0% | 713, 565, 545 | |
| `blobs` | 527, 1,043, 991 | 1,548, 1,803, 1,848 | 2.1 to 2.6% | 299, 234, 212 | |
| `fts5`, with its reads | 578, 579, 648 | 546, 587, 539 | 1.5 to 2.2% | about 1,900 | |
| `queue` | | 667, 596, 642 | 0.0% | about 700 | |
| `counter` | | 509, 446, 508 | 0.0% | about 470 | |

Quayline's mixes and `blobs` ran on 200 MB unless it says otherwise, and the rest with `--mb 20`.

By the medians, `hot` with a round trip is 2.2 times the first release and 0.71 of PostgreSQL, which aborts a tenth of its attempts.
With assigned ids it is 48 times the first release. What falls short:

- **Processor time has not fallen.** A commit of `hot` takes about 2,200 µs of servers and clients, as it did. We had aimed at half.
  The client's profile is flat, with the dry run, the comparison and SQLite's reading its pages anew each a small part.
- **One writer is slower,** by 11% in the medians and 28% in the worst pair, though it does not use rows. The servers' time for each commit
  has gone from 4.4 ms to between 5.7 and 7.2. We have not found why. Checksums on etcd's values, digests, short leases and standbys all
  came in between these two commits.
- `hot` with no delay, `triggers` and `blobs` are 1.5, 1.8 and 1.8 times the first release, and not twice.

**On separate machines** (three for storage and four for 200 writers, of 8 cores each, with Ceph, TLS and a round trip of 1 to 3 ms),
`hot --keys autoincrement` made 6,236, 5,905 and 6,380 commits a second. Aborts were 0.01% at most, the p99 was 69, 163 and 67 ms, and the
slowest writer made 85% of the mean or more. One run with random keys made 8,170. Each commit brings its client 30 KB, which on a
real network is the next thing to cut.
