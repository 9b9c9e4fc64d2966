# What independent checks found

## Wrong answers without a fault

A reader who had written none of it went through validation, the client and the VFS, and tried each suspicion through
stock SQLite. Beside that ran a second serial replay, written apart from [ours](serial-replay.md), for what ours leaves
out: FTS4 and FTS5, R-trees, blob I/O, foreign keys, partial, descending and expression indexes, keys that differ only in
their overflow pages, 64 KB pages, UTF-16 and reserved bytes. In 100 rounds of nine connections it found no wrong answer,
and no hole was found in the six rules. The faults were all around them:

| what happened | why | now |
| --- | --- | --- |
| A commit lost 12,288 of its 15,000 updates, and succeeded. | The process had forked inside it, and the child merely exited. Its rollback wrote the old pages into the temporary file that it shared with its parent. The test of `fork` was too small to spill. | A child writes neither to that file nor to the journal. |
| Replacing a 1.5 MB value 100 times beside one small writer took the file from 369 pages to 6,246,584. At that rate SQLite's limit was 16,000 commits away. | The owner can't renumber staged pages, so they stayed behind the padding, and the padding grew with the size of commits. | 2,070 pages. The client moves them into holes (`client/relocate.rs`). |
| With reserved bytes, 122 pages of rows were in a file of 184,429 after four seconds. | Such pages are not renumbered either. | Their writers get exact views, and so take no turns and conflict more. |
| A copy into a temporary table failed busy, and 992 of its 2,000 rows stayed. | A connection that was stranded by an open cursor could not read on, and SQLite undoes half a statement only for an I/O error. | That one case is an I/O error. |
| A statement with a bound value of 200 MB took 9.2 s and 400 MB more. | Foresight had SQLite print the value before it looked at its length. | 0.18 s. |
| `import` accepted the name `../x`, which SQLite can't open. | | Refused. |
| One test failed whenever it got the port of the test before it. | A process keeps its habits for each URL. | No test gets such a port. |

For the growth we also considered refusing such a commit once, so that its retry would run alone in an exact view. That is
shorter, but a large transaction must commit on its first try. It is what we do for a root, which nobody can move: creating and
dropping a table 300 times inside `BEGIN IMMEDIATE`, beside another writer, had left 456,751 pages. Such a commit, if it is
small, now conflicts once when the file has 2^18 more holes than pages. A limit of 4,096 was tried first, and dropped because
it would fail a migration of any database that deletions had half emptied.

The same reader tried each command, option and pragma, with bad input too, on `serve` and on `cluster up`. What is left:

- A cold point query through a secondary index takes 6 round trips with its opening, at 40,000 rows, and
  `WHERE id IN (SELECT …)` took 821 to reach 4,829 pages.
- Python ignores an error from closing a blob or an unfinished `RETURNING`, and so can miss a conflict. It and two pragmas
  that see the padding are now in [compatibility.md](../docs/compatibility.md).
- When a statement is run again by itself, a column whose default is `changes()` gets 0.
