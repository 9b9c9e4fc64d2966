# The replay of rows

## The problem

Validation by rows trusts a dry run of each statement's bytecode, a comparison of pages between two cache flushes, and pages
that the client materializes behind SQLite's back. A mistake in any of them loses a write or gives a stale answer, and the
file stays sound. The [serial replay](serial-replay.md) hardly reaches that code: its connections replace a collation and
call a function of their own, so their statements fall back to pages. And its judge allows no id to differ, though an
attempt that fails may have had its ids from a rowid allocation.

## What it does

`tests/tests/replay/rows` shares the first replay's pauses, counts and seeds. It has a generator and a judge of its own.
The server runs with the hidden option `--force-rows` (or `PAGEFOLD_FORCE_ROWS=1`), which treats a lone writer as a concurrent
one, and keeps clients from giving up on rows. A round draws a schema, and 2 to 7 connections make 1,000 attempts.

- **Schemas** have plain, AUTOINCREMENT and hidden rowids and WITHOUT ROWID, every affinity, NOCASE and RTRIM, generated
  columns, partial, expression and descending indexes, foreign keys with every action, deferred or not, triggers that
  write and raise, rows older than a column, statistics, UTF-16, and pages of 512 to 65,536 bytes.
- **Statements** have joins, subqueries, `IN`, `OR`, compound and recursive queries, windows, aggregates, `ORDER BY` with
  `LIMIT`, upserts, every conflict clause and `RETURNING`. Values are bound or written out. Among them are NULLs, reals and
  texts in integer keys, texts with NULs, double-quoted strings and values that overflow.
- **Applications** use savepoints and blobs, read and write `sqlite_sequence`, change the schema, reset statements early,
  interrupt queries, and keep cursors open across other statements, commits and rollbacks. They have update, commit and
  rollback hooks, and some have a temporary table. In the middle of a transaction they take the trace callback, set an
  authorizer, replace a function or a collation of their own, or turn off `cache_spill` or `mmap_size`.

It runs in three ways: one connection at a time with no leases, so that validation meets every collision; free threads
under the usual locks and rowid allocations; and the same while the server is killed every 4 s and `validation` is switched every
150 ms. The first two fail unless most commits went as rows. Where rows are forced, a transaction that has turned to pages and lost tries them
again, which no real client does. So one more run does without that option. And `savepoints.rs` has rounds of its own, in which a
rollback [fits two places](bugs/rolled-back-changes-commit.md).

Only a crash excuses a statement with `RETURNING` that fails as it is reset. A plain `SQLITE_ERROR` counts as an interruption only if the progress
handler has been called, and no row has been given.

The judge is the same SQLite, so it has the same plans, and rows are compared in their order. So are extended error codes,
what the update hook heard, both counts of changes, `last_insert_rowid` and whether a transaction is still open. One version
in a hundred is compared whole. After a failure every version is, which names the commit that first went wrong. An attempt that
made no version must leave the judge's database as it was.

### The same plans need the same estimates

One round failed on a lone `SELECT max(n), id FROM t0`: Pagefold gave (9, 40) and the judge (9, 99), with every version equal. We
suspected a lost write or a stale page, and added the check on attempts without a version. The round failed again without tripping it.
Both rows had `n = 9`, and the judge was scanning an index on `(g, n)` where the actor scanned the table.

Sixty versions earlier, another actor's `CREATE UNIQUE INDEX` had failed on a duplicate. As SQLite prepares that statement it raises its
estimate of an analyzed table to 1,000 rows (`sqlite3DefaultRowEst`), and a failure does not take that back. The judge is one connection
that replays everybody's attempts, so it had the raised estimate and this actor did not. A later `DROP TRIGGER` made it plan the query again.

So after an attempt that tries to create or drop an index, the judge loads its schema again, and in a round with statistics so does
the actor. Plans then depend on the database alone. To accept either row of a tie would have given up the comparison of order, and to leave out
`ANALYZE` its plans. The price is that in that fifth of the rounds, an actor does not go on with the schema that such an attempt left in its memory.

The seed alone passed about 85 times. It failed only after other rounds in the same process, where its history took another course.

### How the judge allows for rowid allocations

Every insert that leaves its id to SQLite has a comment in its text, such as `/*[new_id('t0', false),]*/`. The judge can take
the comment's marks away, and so *dictate* the ids that the attempt's update hook heard. All else must then be the same. It
does so for an attempt that wrote and was not told that it committed, and for loose ids. With exact ids it never does for
a `COMMIT` that succeeded, even one that changed nothing. For loose ids it also checks that none that SQLite picks has been saved before,
and that no sequence falls between the versions that it compares.

Two other ways were rejected on paper. Raising the judge's sequence can't give a loose id below the highest. A row at the
rowid allocation's maximum rowid is what the client itself uses, so the judge would share its mistakes, and would see that row in indexes
too.

The first draft tried its own ids first, and dictated only after a difference. That was wrong: a lone statement had by then
committed in the judge's database.

## What it found

| fault | found by | cure |
| --- | --- | --- |
| An ordinary statement's writes were lost if the next statement went as rows and moved the snapshot. | 4 of the first 24 rounds, and by others at the same time | The cache flush before a statement can send the transaction to pages, so that is asked again after it. |
| A snapshot moved to a version in which another had taken an id that this transaction had been given and had undone. It then found a stranger's row under its own id. | 2 of those rounds | It loses instead of moving. |
| **A commit succeeded without some of its writes** if the connection had a temporary table. SQLite has one figure for all of a connection's caches, and the temporary database's shrank by as much as hid a dirty page from the cache flush. | the first run in which connections had such a table | No cache flush is trusted while another of the connection's databases is in a transaction. |
| After the application took the trace callback, `ROLLBACK TO` could bring back pages of an older snapshot. The commit was refused, but reads before it were wrong. | reading | The cache is emptied after every statement of such a transaction, and the first use of a page by a statement that was not heard to start fails it. |
| A savepoint that was opened inside an application's function was unknown, so rolling back to it dropped the changes from before it. | reading | Such a transaction goes as pages. |
| An insert failed on a key to its own table, only because a rowid allocation had given it a later id than SQLite would have. It had written nothing, so `COMMIT` succeeded with nothing validated. | 1 round, outside the long run | A statement that looks between the highest id and its exact allocation loses, with AUTOINCREMENT too. |
| An insert that added no row left `sqlite_sequence` alone, and the snapshot then moved to where another had lowered or deleted that sequence. `COMMIT` had nothing to send, and succeeded, though a serial run would have raised the sequence. | the check on attempts without a version, in 1 round | After such a move, a commit that changes nothing is refused. One with changes always was. |
| The first cure for the trace callback failed lone statements with `RETURNING` that were reset early. | the replay, before it was on main | It applies only inside a transaction. |

It also met a fault of SQLite 3.40.1's own. With `INTEGER PRIMARY KEY ON CONFLICT REPLACE` and a deferred key to the same
table, an insert that names its rowid can break that key unnoticed. Only the judge names those rowids, so the two differed.
On that version, only tables WITHOUT ROWID now refer to themselves.

It has not caught the dry run itself in a mistake. The differential test of dry runs found one, in `UPDATE FROM`, that it missed.

## How much has been run

The aim of ten million attempts on each of two versions has not been met. These are the rounds that passed in half an hour on
a crowded machine, on five successive builds, since the engine was still changing. An attempt costs about 2 ms of CPU.

| SQLite | attempts | commits | of which as rows |
| --- | --- | --- | --- |
| 3.55.0 | 1,549,153 | 528,778 | 337,485 |
| 3.40.1 | 1,394,436 | 477,198 | 304,441 |

Eleven more rounds failed. Nine were put down to the test, which has been mended for each kind: a query that was interrupted
as it was prepared, ids that `OR FAIL` leaves uncounted, and ids that the judge had to make up. One was SQLite's fault, above.
In the last, on 3.40.1, a lone `SELECT` gave the right rows in another order. The two connections seem to have had different
plans after `ANALYZE`, perhaps for the reason [above](#the-same-plans-need-the-same-estimates). That has not been confirmed. In a later round a connection went on after an
interruption that had ended its transaction, which it now takes for the end of its attempt.

A later round had a blob refused that the judge could open. Its table had had an index on an expression, for which SQLite refuses any blob that
writes, by the schema in its memory and before it reads the file. The likely cause is that another connection had dropped that index. Both sides now
load the schema and try again after that one error.

`scripts/test` plays 39 rounds on the bundled SQLite and 12 on the system's. `scripts/replay` makes a long run.
`scripts/replay-on-system-sqlite` links the same test with Debian's library, and with three stubs that rusqlite needs there.

## Taking rules out

Of 35 rules that were taken out one at a time, the replay noticed 16 within 40 rounds. That is fewer than expected. Its
transactions collide so often that a conflict on one rule is usually a conflict on another too. So 15 more, and the epoch of
a loose allocation, have directed tests in `tests/tests/writers/row_hazards.rs`. `scripts/break-rules` has all of these. No test
notices the other four:

- **The program's schema is the snapshot's.** SQLite prepares such a statement again, which is noticed too.
- **A sequence equals the maximum rowid,** where the highest rowid does. No case is known in which the commit would differ.
- **A rowid allocation has enough ids.** The maximum rowid is validated anyway. With loose ids the client has asked for more before it
  gets there.
- **Pages that the client allocated are not committed as pages.** A directed test was written for it, and passes without it.

## What it can't see

- An attempt that failed may have had any ids. Where ids are dictated, reads of `sqlite_sequence` are not compared, and
  neither is an insert that a key to its own table has refused, since nobody has heard which id that row had.
- There is one server, so a failover is a restart, and no outcome stays unknown. The fault check has the rest.
- It has no virtual tables, attached files, views, `changes()` in SQL, statements inside functions, or builds of SQLite with
  other options, such as `SQLITE_TRACE_SIZE_LIMIT`.
- A seed nearly fixes a run of the first kind, but rowid allocations lapse by the clock.
