# How much of a real application is validated by rows

A statement that a dry run can't follow is validated by its pages, and if it writes, its whole transaction is committed
as pages. One such statement in a busy transaction takes away most of the gain. The first dry runs were written against our
own benchmarks, so we counted what happens to other people's SQL, and widened the rules in the order of those counts.

## The count

`scripts/bench-generality` repeats it, and `--verbose` lists the statements. Each application fills a local file with 500
users, pages or tickets, so that a scan shows as one. The file is imported, and the application is then used for 30 rounds
on its own SQLite driver, against a server that tries rows even for a lone writer. Django, Wagtail and Redmine are driven
through their web forms, and Trac through its models. The figures are those of `pagefold hot --statements`, on SQLite 3.40.1.

"Before" is the commit "Show the statements that fall back to pages in `pagefold hot`", the first that could count.

| | statements before | after | commits before | after |
| --- | --- | --- | --- | --- |
| Django 5.2, admin and auth | 1,623 of 1,623 | 2,007 of 2,038 (98.5%) | 506 of 750 (67%) | 743 (99%) |
| Trac 1.6 | 1,380 of 1,380 | 1,553 of 1,553 | 420 of 450 (93%) | 449 (99.8%) |
| Redmine 5.0 (Rails 6.1) | 4,694 of 4,817 (97%) | 4,752 of 4,790 (99%) | 405 of 451 (90%) | 405 (90%) |
| Wagtail 7, without its search index | 5,088 of 5,441 (94%) | 8,749 of 9,047 (97%) | 327 of 1,080 (30%) | 891 (83%) |
| Wagtail 7, as it comes | 4,084 of 5,084 (80%) | 5,667 of 6,793 (83%) | 120 of 1,080 (11%) | 417 (39%) |

The share of commits is the one to trust. Once a transaction has gone over to pages its later statements are not tried, and
so not counted, which is how Django could score 100% of its statements and 67% of its commits. Queries outside a writing
transaction need no validation, and are not counted either.

The orders of `scripts/bench-orders` had no fallback in 12,000 statements through Django, nor in as many through SQLAlchemy,
apart from loading the first product. With one writer, every write of our `triggers`, `autocommit`, `blobs`, `queue` and `orm`
mixes goes as rows. (`orm` shows 70% because the rest of its transactions only read.) With 32 writers on 10 MB, `autocommit`
shows about 90%, `blobs` 77 to 95% and `queue` 50%, and no statement falls back. Those writers want the very same rows, and
a lone statement that is run again, or a kind of transaction that keeps losing, goes as pages.

## What was in the way, largest first

We expected functions and odd opcodes. Neither came up in any of the four applications.

1. **A connection's first transaction.** It learned only from that one that rows were wanted. Django opens a connection for each
   request, so a third of its commits were such. The process now remembers what the owner last said.
2. **Columns behind a long value.** A column on an overflow page counted as unknown, and so did every column after it. Wagtail
   and Redmine keep foreign keys behind a description. A dry run still starts so, because reading the chain costs round trips
   and most statements only copy those columns. If it then meets an unknown key, it starts again and reads them. SQLite reads
   the same overflow pages, and they are validated as pages.
3. **Triggers and cascades**, which sent none of our `triggers` mix as rows, and now send all. Two opcodes were missing. Worse,
   SQLite announces a foreign key's action to the trace callback exactly as it announces the start of the statement. And the
   search for rows that mend a broken key was followed both ways for each child, which doubles the paths each time. The dry run
   now keeps SQLite's counts of broken keys. Where it can't know them it makes the search, which can only read more.

The rest was added because it is common elsewhere: STRICT tables, window functions, merged compound queries, `NULLS LAST`, sorted
`DISTINCT`, exact literals and defaults, and decimal texts, which is how Django binds money.

## Three decisions

**Programs are read from SQLite's memory.** `EXPLAIN` does not say which trigger an instruction calls, rounds
reals to 16 digits, and gives a default without its type. Counting calls settles the first only if no trigger is called from two
places. Trying every assignment of triggers to calls would be sound, but the wrong ones read and lock rows at random. So at first
those parts were read from the array that the listing is made from, and now [all of it is](own-instructions.md). The same array tells a
foreign key's action from a new start, and shows whether the application has replaced `BINARY`, `NOCASE` or `RTRIM`.

**An application's function has an unknown result.** It is never called, and one that has taken a name of SQLite's is recognized.
The danger is that it reads the database itself. A statement that it runs is heard of, and spoils the account. A blob that it opens
is noticed during a query, by SQLite's count of page accesses, but not during a write. So a write may pass only through functions
that are declared deterministic, as nearly all of Django's are. Before, any mention of one was a fallback.

**A unique key that can't be known ahead is validated afterwards.** With `DEFAULT (hex(randomblob(16)))`, the dry run assumes that
the check for uniqueness passes, if failing it would end the statement. The keys are then taken from the statement's changes, and
validated as ranges. If a key was checked and then not added, nothing says what SQLite looked for, and the statement falls back. At
first we only compared the numbers of checks and of new rows, and a row with a known key could make up for one that was skipped.

## The test against SQLite

`crates/sqlite/src/differential` gives a random statement a dry run and runs it. Its count of opcodes and its changes must be as
foretold. It then makes up to 60 random writes, keeps each that leaves the foretold ranges as they were, and runs the statement again.
Its rows, its error and its changes must be the same. About 85% of the random statements qualify. `scripts/test` runs 2,000 of them, and
`scripts/dry-runs` any number, with SQLite 3.40.1, 3.41.2, 3.44.0, 3.45.0, 3.46.0, 3.49.1, 3.50.2, 3.51.3 and 3.55.0.

- `UPDATE ... FROM` could read less than SQLite. A temporary index replaces an entry that is the same in its first columns, and ours kept
  both. This took about 8,000 statements to find. The count of opcodes would have caught it inside a transaction, but not in a lone statement.
- The short cut out of an `IN` loop remembered a miss where SQLite remembers a hit.
- Opcodes do change their meaning. The newest versions keep 64-bit literals in other operands, and have new forms of `NullRow`,
  `IdxDelete` and `TypeCheck`. In the oldest, an operand of `TypeCheck` can be left over from another instruction.

## What still falls back

- **Virtual tables.** Wagtail writes its FTS5 index along with nearly every change, which is the difference between its two rows above.
- **Scans of more than 400 rows.** Wagtail finds a page's children by `LIKE`, and Django looks for a user's name in any case. No index serves
  either. A query of that kind does not keep its transaction from committing as rows, but conflicts with any write to the table.
- **A lone `INSERT ... RETURNING`** with a value over 4 KB, or whose parent row is long. That is 150 of Wagtail's commits.
- **A new rowid after the transaction has deleted the highest**, in a table without AUTOINCREMENT. That is 29 of Redmine's 46.
- **A statement that starts while a query is unfinished**, as under Django's `iterator()`.
- **A process's first few transactions**, while it learns which kinds write: 7 for Django and 17 for Redmine, after 10 rounds as after 30.
- The first row of a table with AUTOINCREMENT, `DELETE` without `WHERE`, temporary tables and attached databases, an index with a collation of
  the application's, and keys or sort orders that depend on the time or on such a function.
