# Large transactions and changes of the schema beside other writers

## The problem

A writer took the whole database after 1,024 pages, or as it changed the schema. Three scripts showed what that cost the writers of an unrelated table. Each figure is from one run of optimized programs on a busy machine,
the first column at 23cab19 on six cores, and the second on seven.

| beside | before | now |
| --- | --- | --- |
| five commits of 1 MB a second, 100 writers | 24% aborts | 0% |
| an insert, an index build, an update and a `DROP INDEX` of 300 MB, 16 writers | stalls of 3.0, 5.4, 4.2 and 4.1 s | 0.07, 0.07, 0.03 and 0.07 s |
| `ALTER TABLE` after a `SELECT`, or `PRAGMA application_id`, 100 writers | 14% and 21% aborts | 0% and 0% |

Each row has a cause of its own, and so shows what one change gains by itself.

1. A staged commit sent page 1 though its stored form was the same, and every transaction has read that page. It is now left out.
2. The whole database was taken only to keep the transaction from losing. Validation had always let it commit beside others. It now asks for its trees.
3. The owner let the open writers finish only if the change could then move its snapshot. It now does so at the commit, while the change's own trees are protected.

## Which trees

Reading them from each statement's program is not enough. It misses the tables of a virtual table, and would cost every small transaction a scan of every program, just in case it became large.
But a tree has been used exactly if its root is in the read set. So nothing is recorded until a transaction is large. It then takes the roots that it has read and those that the running program names, and asks again before it reads any other root.

At 1,024 pages a large `UPDATE` of a busy table has often lost already. So a write that is too long for a dry run asks at once. To do that every time would put all updates of a few hundred rows in one line,
where page locks let them run side by side. So a process does it once for each statement, and again only if that turned out to be large.

## New pages and roots

Staged pages can't be renumbered, and the client used to leave others 16 MB and hope. Now the owner sets numbers aside. That is not logged, so after a failover the client asks again, and moves its pages again.

A root could have been reserved as its statement starts. But nobody knows which number SQLite will pick for the second table of a migration, and each root stayed behind its view's padding, which became free pages.
So roots move too: the client rewrites their rows in the schema. Its own SQLite must then forget the old numbers. Showing it a skewed cookie would do that only for some kinds of statement, so the stored cookie is raised once more instead.
The price is that `PRAGMA schema_version` can rise by 2. With that, padding costs nothing, and views have 32 times as much, so that a long transaction's snapshot can still move.

## `sqlite_sequence`

It is one leaf for all tables. Sending a `Raise` for the transaction's own row fails in the commonest case, a bulk load into a new table, since that row does not exist yet and two writers would pick the same rowid for theirs.
So the commit names rows by their table, and the owner merges them only if the page has changed. A lone writer's commit is thus byte for byte what it was.

## Wrong guesses

The first version passed all three scripts. Seventeen shapes of ordinary SQL were then run beside five writers, with and without `AUTOINCREMENT`, and counted.

| shape | first version | now |
| --- | --- | --- |
| `BEGIN`, an index on a quiet table, and one on a busy table | lost, and then took the whole database | commits at once: it begins in a view that can move |
| a large insert, and then a small one into a busy table, with `AUTOINCREMENT` | the same | commits at once: its copy of the sequences is renewed between statements |
| 20,000 small statements in a busy table | the same | loses once, and then takes only its trees |
| a small insert into a busy table, and then a large statement | the same | the same |

The first two had not been able to lose while they had the whole database. The last two still use pages of a busy table before anything shows that they will be large.
To cure those, the transaction's own pages would have to be made anew on a later snapshot in a form that can be committed as pages.

A transaction that began with nobody beside it sees the file's true length. Others then give their new pages the very numbers that it has given its own, and there is no spare number under which to show it theirs. So it can move only if they have taken no page.
Padding every transaction would cure that, and would make `PRAGMA integrity_check` busy inside any transaction.

## What was left out

- **A writer never commits across a change of the schema,** even if its own trees are untouched. A new foreign key changes the program of a `DELETE` from another table, and reads of the schema do not come to the file.
- **A large `UPDATE` does not run beside writers of its own table.** It must act on their rows, and has already told the application how many it changed.

## An independent check

It read the moves of roots and of snapshots and the merge of sequences, and then ran these on a busy machine. None found a difference from plain SQLite, or an unsound file.

| | commits | with trees locked |
| --- | --- | --- |
| the serial replay, 40 new seeds, each with leases, without, and scheduled at random | 101,005 | 2,947 |
| new rounds with savepoints, failing statements, tables that trade names and online indexes, 30 seeds | 7,707 | 678 |
| the same, with the server killed every 4 to 8 s | 6,130 | 659 |

**Reading found one wrong answer.** `INSERT … SELECT` of no rows never reads its table, but SQLite still adds that table's row to `sqlite_sequence`. The commit depended only on the rows of tables whose roots it had read.
So if another writer had added that row meanwhile, the table got two. It now depends on every name that it writes.

**An id of 1, where a test expected 21, was no reused id.** That had happened once, under load. A pause of 2.5 s was put before each step of the test in turn, in the client and in the server.
Only the pause before `BEGIN` gave 1, and it always did. An owner forgets after 2 s that writers have overlapped, so the transaction got a view that can't move. Its commit was busy every time.
That test now has a server that always expects other writers, and a second test has the other case. Unchanged, it passed 150 runs in a row at the lowest priority.
