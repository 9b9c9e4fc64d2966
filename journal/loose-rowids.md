# Loose rowids in any table

[design/rows.md](../design/rows.md#ids) says what is promised, and [ids.md](ids.md) how SQLite is made to pick an id that the owner has
chosen. This is about the tables without `AUTOINCREMENT`.

## The problem

A table with a UUID or a composite key still has a rowid, unless it says `WITHOUT ROWID`. Nobody declared that number, and hardly
anybody reads it, but writers stood in line for it. Where a transaction inserts a varying number of rows, the next can't have its ids
until that one has committed. TPC-C's ordinary schema made 21 commits a second with 200 clients and 1 ms on every link, where one client
made 52, and the same tables `WITHOUT ROWID` about 400.

So `ids declared` makes those rowids loose. On 0f4ad6b it was what a new database got, stored as a setting when the first manifest was written.
That [hid rows from readers that poll](bugs/default-ids-hide-rows-from-poller.md), so `exact` is the default again, and what follows about defaults is history.
A database with no setting is `exact`, so nothing has to be migrated, and forks, backups and recoveries need no new code.

A table with no `PRIMARY KEY` at all stays exact. Its rowid is the only key that it has, and logs are often polled by it.

## Which tables have another key

| option | |
| --- | --- |
| Infer it from the program: an index is checked for a conflict, and no column is left out of the record. | `UNIQUE` looks the same. |
| Parse `CREATE TABLE`. | `INTEGER PRIMARY KEY DESC` is no rowid, and `PRIMARY KEY(id DESC)` is. We would own a copy of such rules. |
| Ask `PRAGMA index_list`. | Planning happens inside a call to the file, where no SQL can run on the application's connection. |
| **Read the table that the `Insert` instruction points to.** | Chosen. It is SQLite's own verdict, for the schema that this very program was made for. We read that struct for STRICT tables already, and the two more fields are proved at the start like the rest. |

The owner knows no schema, so it takes the client's word, as it does for the rest of a commit. The commit has to give that word
(`MaxRowid::Hidden`). Otherwise a transaction that began under `loose` could still commit a loose `INTEGER PRIMARY KEY` after a change
to `declared`.

## How many ids to ask for

A loose id must be above every row that its transaction sees. So an allocation is worthless once the snapshot has moved past it, and on
a busy table any move does that. Asking for many at once does not help, and a request for each insert would double the round trips.

- The first request is for the most that this kind of transaction has lately taken. It travels with the request for the statement's pages.
- Any later request for pages or locks also asks for a few new ids, if the statement inserts there or the ids have run out before. The
  client keeps whichever allocation has more left.
- Neither those ids nor the table's last leaf are a reason to move. That leaf changes with every commit, so a transaction that asked for
  it would move, and lose its ids, at each insert.
- Taking a mark out no longer joins a sparse leaf to its neighbour, which might have to be fetched.

The price is gaps: 1.9 ids for each row with one to ten inserts into one leaf of the key, and 3.4 with one to five random keys.

## Writers who have no allocation

A writer of pages takes the highest id plus one, which is the id of the oldest holder who is still ahead. Beside one such writer, a holder
could lose every time. We can't make that writer skip ids, so the holders skip: after a collision each allocation has a margin before it,
which grows fourfold with each further collision and is halved every 64 allocations without one. In the test of this, at most 2 of 100 attempts are lost.

The other way round, a transaction with a loose id used to be doomed if it then had to go as pages, for a virtual table or a large value.
That is right for an exact id that counts on others. A loose one counts on nobody, and the mark is gone from the pages by then, so they
can commit. The owner can't see ids in pages, so it also checks that an allocation's range has no row when it is used. A mark that had to
split a page still dooms the transaction, since SQLite does not know of the new page. That kind learns to go by pages from the start.

## What we got wrong

**Marking a statement with `RETURNING` before it is proven.** If it is left open, the next statement has to fail, and its error was
`SQLITE_ABORT`, which applications don't retry. That is too much for a default. **Putting it in line for exact ids** until it is proven was
worse. Others' loose commits were always ahead of it, so it lost before it could run, and so stayed unproven: 540 commits a second with 13%
aborts, beside 3,474 `WITHOUT ROWID`. Now it runs at once with SQLite's own id, and most likely loses, once or twice in each process: 2,966 beside 2,228.

**Treating a commit of pages as a writer without an allocation,** which `AUTOINCREMENT` needs. It closed every open allocation below its own.
With one transaction in thirty going as pages, 21% of attempts were lost. Without `AUTOINCREMENT` only a row that is still there matters, and
it is 8%.

## Figures

Single runs of a debug build with optimizations, on a machine that was busy with other work, with one server and 1 ms on each link. Only the
ratios mean anything, and those to within a third. The inserts had 48 processes, and TPC-C 200.

| commits a second | with rowids | `WITHOUT ROWID` |
| --- | --- | --- |
| 1 to 10 inserts, neighbouring keys | 3,071 | 3,165 |
| 1 to 5 inserts, random keys | 2,504 | 2,684 |
| the same, 20 KB each | 833 | 659 |
| the same, 100 KB each, twice | 90, 197 | 152, 213 |
| the same, 200 KB each, so that most go as pages | 35 | 16 |
| small, but one value in a hundred has 700 KB | 622 | 1,153 |
| TPC-C, ten warehouses | 318 | 234 |

## What is open

**Changes of more than 512 KB go as pages,** and then need the table's last leaf, which a table `WITHOUT ROWID` does not. Beside many
writers of rows such a transaction loses about three attempts. That is the one row above that is far behind.

**"Higher than any that it can see" holds when the id is given.** A later move can bring higher ones. Refusing every such move would end
all waiting for popular rows after an insert. We refuse only the query that would notice most: one that goes to the table's end. A scan of an
index can still find another's higher rowid after the transaction's own.

**Rows that commit out of order are not appended,** so the owner splits the last leaf in halves more often than before. We have not measured
what that costs in space.

**Two patterns lose attempts that `exact` does not.** An insert with a high rowid of its own, followed by one without, loses three or four. And
`ROLLBACK TO` after an insert that left a gap can make the commit busy: 3% of random sequences of savepoints did, against 0.1%. Both were seen
with rows forced, and neither has lost data.
