# Ids that SQLite assigns

[design/rows.md](../design/rows.md#ids) says what is promised. The figures are in [rows.md](rows.md#where-it-stands).

## The problem

Nearly every framework lets SQLite pick ids, and SQLite picks the highest plus one. Under page validation every insert then needs
the table's last leaf, and holds it until its commit is durable: 240 commits a second with 1 ms on every link, where PostgreSQL
makes 14,945 (a study's figures). Validating by rows does not help by itself, since two writers really do pick the same id.

## Rowid allocations

The owner can't renumber a row at its commit, because the application may have seen the id, and put it in other rows. So the id has
to be right when SQLite picks it. The owner hands out the next ids as a *rowid allocation*, and holders commit in the order of their rowid allocations.
Safety does not rest on that order. A commit says which highest id it took for granted, and is refused if the table has another.

**How SQLite is made to pick the rowid allocation's id.**

| | |
| --- | --- |
| Let it pick its own, then rewrite the id in the changes, and call `sqlite3_set_last_insert_rowid`. The study's way. | Wrong as soon as the statement itself uses the id: `RETURNING`, a trigger, an index on it, a `CHECK`. ORMs use the first in every insert. |
| **Show it a mark for one statement:** a higher value in `sqlite_sequence`, or else an empty row just below the id. | SQLite does everything itself, with the final id. The dry run shows whether the statement would see the mark for any other reason. If so, that kind of transaction waits for all earlier ids instead. |

The mark is taken out again at the statement's end. Pages can be changed like that because they are only a materialization of the list of
changes. It also means that a savepoint, or a read of the transaction's own new row, needs nothing special.

**AUTOINCREMENT without gaps.** The studies allowed gaps there. But its row of `sqlite_sequence` is only another place where the
highest id is kept, so the same rowid allocations serve. The change to that row is sent as "raise it to at least this", which conflicts with nobody.

**A rowid allocation that is given back** would make all who are behind it wrong. It goes to the next writer who asks. If
none comes in 5 ms, the last in line is made to lose, so that its retry takes the released allocation; then four, then sixteen.

## What held the line up

A line of rowid allocations moves at the pace of its slowest holder, so whatever delays one delays all.

- **Not knowing how many ids a transaction takes.** The next rowid allocation can't be given until that is known. At first a process had to see
  the same count three times, and until then took a rowid allocation with no limit. With 200 new processes that is 600 transactions one at a time,
  and a short run saw little else: `slow` made 441 to 906 commits a second. Now the first guess is what the first statement takes. A
  wrong guess costs one attempt in each process.
- **Rowid allocations that are not used.** With a page missing, a dry run guesses that an upsert inserts. Most don't, and each left a released allocation. A
  rowid allocation is now asked for ahead of the pages only for a statement that has always used it.
- **A holder that waits for a lock.** If the lock's holder was itself in line for a busy row, every insert into the table waited too: a
  tenth of payments took 200 ms. A holder with others behind it now waits only for one who is running or saving.

Together (9500dbf) these took `hot` with AUTOINCREMENT on separate machines from about 3,000 commits a second to 4,750, in one short run
each.

## `RETURNING` outside a transaction

Such a statement hands out its id before it commits, and drivers ignore an error from the reset that commits it. So it must not meet a
conflict. The first cure was to give it the whole database, which allows one commit for each durable write and stops all other writers.

We looked for a way to commit before the first row. There is none: the statement's cursors still hold its dirty pages then, and the trace
callback can't turn a row into an error. So the owner validates the statement's ranges *before* it runs, and makes any commit that might
touch them wait (81e1695). That is the prepare phase of a two-phase commit, for reads. It holds only if the statement goes as rows from
start to end, so a process first watches it twice with the whole database.

A predicate lock is weaker than the whole database in one way. It covers one statement, and the application can add to that statement's
transaction after its row is out. An outside check did so with a blob and with a replaced trace callback, neither of which can be stopped,
and in one case nothing ever reported the loss. Every failed commit under a predicate lock now fails the connection's next use.
Since then such a blob or write [fails alone](../design/rows.md#returning-outside-a-transaction).

With exact ids, such a statement must also wait until every earlier id is durable, since an earlier holder could die. So those still go one
at a time, though only in their own table. We see no way round that under promise 8.

## Where exact ids are slow, and always will be

If transactions take varying times between their insert and their commit, each waits for the slowest before it. With a log-normal 20 ms,
an early build made 78 commits a second with exact ids and 3,775 with loose ones, beside 2,838 with random keys. (The first figure
includes the fault above with unlimited rowid allocations, and has not been measured since.) If the *number* of ids varies, as with an order's
items, the next transaction can't have its rowid allocation until this one commits. `pagefold hot` suggests `ids loose` in both cases.

## Hidden rowids

[loose-rowids.md](loose-rowids.md) says how loose ids came to cover tables without `AUTOINCREMENT`, and why that was once the default for some.

## What is open

**A conflict can be reported twice.** A predicate-locked statement whose own step reported its conflict has it reported again, as an I/O error.
Sparing it that (7fda2bf) lost a row in silence.

**The fault check's checker of ids** knows only those of acknowledged commits. A loose id from a commit of unknown outcome could be
deleted and given again unnoticed.

**Varying numbers of ids.** Each process has to learn for itself that a transaction's number of ids varies, and learns it by losing. Its rowid allocations then come
back, and others lose with it. In a three-second run of `scripts/bench-orders django` with 48 new processes and exact ids, 58% of attempts were
lost, at 38 commits a second; with loose ids it was 0.2% and 560, on the same crowded machine. The owner sees every shortfall, and
[now](lock-manager.md) gives unlimited rowid allocations for that table to all processes. That run has not been repeated since.
