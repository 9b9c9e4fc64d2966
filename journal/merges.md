# Columns and merges

[design/rows.md](../design/rows.md#columns-and-merges) says what is merged. This entry says why it is built so.

## The problem

Under validation by rows, the writers of one row take turns. Each reads the row at a durable version, so a turn lasts for a round trip and a write
of the log. With 1 ms on every link a lone `n = n + 1` made about 170 commits a second, however many writers there were, and PostgreSQL
about 390 (a study's figures). Applications are full of such rows: counter caches, stock levels, a parent's `updated_at`. TPC-C has the
other half of the problem. New-Order reads `w_tax` from the row in which Payment adds to `w_ytd`, so the two conflict over nothing.

## The options

The figures are the study's, for 200 writers of one counter.

| | commits a second | |
| --- | --- | --- |
| Pass a row's lock on once its commit is ordered, before it is durable | about 500 | It breaks promise 3. If the owner fails, the next writer has seen a version that never was. |
| Run the statement again on the owner | not built | Releases of SQLite differ in their answers, the application's functions aren't there, and tenants' SQL would run in a process that all share. |
| Have the application declare its counters, as with FoundationDB's atomic operations | not built | It is no longer stock SQL, and a wrong declaration is a wrong answer. |
| **Let the dry run find which columns made a difference** | about 12,000 | SQLite still runs on one durable snapshot. Only validation changes. |

## How it is built

**A read has a projection, and the owner has no SQL.** The digest of a range already said "these rows are the same". Now it hashes less of each row: some
columns' values, how some compare with a constant, and every column's class. A `WHERE`, a `CHECK`, a trigger's `WHEN` and a partial index are all
just comparisons in the program, so none has a rule of its own.

**Classes stand in for many rules.** An `UPDATE` puts every column through an affinity, `NOT NULL` and the types of a STRICT table, even those that it only writes
back. To treat each as a look would merge nothing. Instead values are divided into classes that fare alike under all of them, and each column's class is
validated. That also covers `coalesce(n, 0) + 1`, and rows that are older than a column. And since the class of integers ends at 2^60, as does what one statement may
add, no sum overflows. The price is one lost attempt for others when a column changes its class.

**Reals stay serial.** `(x + a) + b` need not be `(x + b) + a`. The owner could add in commit order and be exact, but a guard of such a sum can't be
turned into a guard of `x`, and SQLite stores a whole real as an integer. It did not seem worth a second set of rules.

**The dry run now decides what is written,** where it used to decide only what is validated. So SQLite's own change is still what we start from, and it
becomes a merge only if that gives the same bytes from the same row. The check of the whole list of changes then repeats this without the dry run's help.
Neither check can show that the merge would fit *another* row. For that, the differential test changes every column that is said not to matter, and runs SQLite again.

**A merge takes no lock, but gives way.** Its commit waits for those who hold a lock on a column that it changes, and for those who have waited for one for
four transactions' time. Without the second rule the row is never free, since each merge holds it until it is durable.
`a_stream_of_merges_does_not_starve_a_writer_who_reads_the_row` failed until [the lock table](lock-manager.md) gave commits that rule.

## What was wrong on the way

- **A second guard.** After `stock = stock - 1`, a later statement's `stock > 0` is about the transaction's own sum and not about the snapshot. Such a column is
  validated by value. Moving the limit by what has been added would also do, but would have to follow `ROLLBACK TO`.
- **A lost update, which a reader found.** `ROLLBACK TO` is recognized by the pages that it plays back. If two statements had set a column and set it back, those pages fitted two
  savepoints, and the later was taken, since "the same pages are the same rows". That is true of the snapshot alone: the undone sets were saved over another's value. Equal pages
  now prove nothing of merges, and such a transaction is busy.
- **Hooks.** A pre-update hook, and so a session, is shown the whole old row. An extension can't ask whether there is one, so that is read from SQLite's memory
  (`sqlite/internals/preupdate.rs`). If its place can't be found, every connection is taken to have one.
- **A merge into a long row** let a commit of 50 bytes have megabytes written again. No client of ours would send one, so the owner now refuses it.
- **The replay was too tame at first.** With classes left out of the digest, 60 rounds passed. A round has few statements, and they soon left each hot column NULL or far from
  every guard. Now other statements keep stirring those columns.
- **The judge was wrong on SQLite 3.40,** in ten rounds of a long run. There a type error in a STRICT table undoes a statement's earlier rows only if the statement calls a function, and
  the judge's own statements do. Both sides now call one.
- **Speculative locks went by tree.** A new process locks what it reads until it knows better, if the tree has lately changed. So 200 new clients of TPC-C queued for `w_tax`, which nobody
  changes, and `warehouse` had half of all the waiting. The owner now remembers which columns have changed.

## Where it stands

[benchmark-runs.md](benchmark-runs.md#hot-rows) has the runs.
