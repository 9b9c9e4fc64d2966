# First attempts, and round trips that bring nothing

The figures are single runs with 200 writers and 1 ms on every link, on a machine that was busy with other work.

## New processes

A process learned what its statements do by losing. That is cheap for a server, and dear for a program that runs a few transactions and ends.

| it lost because | now |
| --- | --- |
| After a plain `BEGIN`, an unknown query made it a reader, whose write then went by pages. | A query with a `WHERE` or a `LIMIT` is followed as rows from its first run. It asks the owner for nothing until it writes. |
| A write to a full-text table came after rows, and a page lock could not move a snapshot from which ranges had been read. | Such a move checks the ranges. A kind of transaction that ends in a virtual table goes by pages from its start. |
| Page locks on a full-text index were taken in different orders. | A class whose commits all write one page locks its trees after its first deadlocks. |

Having the owner keep what processes learn, and hand it to new ones, was the other option. It needs a store for each statement and new messages, and does nothing for the first process.

## Standard workloads

| | what a trace showed | cure |
| --- | --- | --- |
| `saas` | The head of its queue is held until the commit is durable, and each holder made two to four more round trips meanwhile. A waiter also locked the row that was then the head, and kept its next writer out for 700 ms. | The grant brings the new head's row. A writer that others wait for asks for a lock only where it has met them before. |
| `sysbench` | A scan of 100 rowids was fetched leaf by leaf: 53 round trips for a transaction. | The dry run tells the scan's end though its first page is missing: 24. |
| `tpcc-rowids` | While its pages were missing, a read with `LIMIT 1` locked a whole district, and an update locked a row that it could have merged. | See [jams.md](jams.md). Having such reads wait for their pages before they lock gave 190 a second with 9% aborts, against 148 with 0.5%, and was taken out. |

## Lone statements under `writers=one`

A lone write that SQLite can run again unseen needs no lock. It takes exact ids whatever the database allows, and the lock after three losses or 100 ms.
Hooks and the application's functions could count the runs, so those keep the lock.

## A lock that reserves only what its holder has touched

The Python and Node packages take the lock for a transaction that nobody will run again. So it must not fail. We tried the best case of a narrower reservation with what the
owner already has: range locks under `serve --force-rows --turn-lease 60s`, which are then never taken away.

**Several holders at once fail.** Eight threads each read and then wrote three random rows, 1,200 times in all.

| rows in the table | 18 | 198 | 1,998 |
| --- | --- | --- | --- |
| transactions that were busy | 61 | 1 | 0 |

No scheduler can prevent that. If one has read x and another y, and each then writes what the other has read, no serial order fits what they have been told.

**One holder, beside writers that may lose, fails too.** The holder ran a first statement. Another writer then changed a row that the holder had not touched, and the holder read and wrote that row.

| the holder's first statement | its commit |
| --- | --- |
| a query, an update or an insert, also under a savepoint or with a cursor left open | succeeds |
| deletes or shortens a row of 20 KB | **busy** |
| writes to FTS5, after an update | **busy** |

Its snapshot has to move past the other's commit, and can't once SQLite has a free list or pages of its own. Whether a statement frees a page is known only
after it has run. So the holder would have to take the whole database before any update or delete, and would pay a round trip for each earlier read. Holders would still
take turns among themselves, and under the middleware every writer is one. We kept the whole lock.

## An independent check

Twelve processes ran 18 kinds of lone statement under `writers=one`, beside a holder of the lock and changes of the schema, and through two restarts. A replay of their 6,800 statements
on a local file gave the same ids, counts and tables. None was busy, nobody committed under the lock, and no function of the application's was called twice.
SQLite's own `random()` and `datetime('now')` may be, but nothing shows the first result. Two faults were found elsewhere.

- **A lone statement was refused early at a stuck database,** as only a connection with `writers=many` may be.
- **A report was busy in every new process.** Its first query was taken for a possible writer's and shown a padded file, so `page_count`, `integrity_check` and a backup failed.

| for a query that is seen for the first time | against |
| --- | --- |
| a reader's transaction, by pages | Each new process loses its first write. |
| padded only if the process has written before | A reader can still be busy. |
| **rows, in the true file** | The snapshot can't move. |

With the last, 100 new processes lose 0.4% of their attempts. But a first transaction still loses if its first query reads a row that all want, such as the head of a queue, or if it goes on to
write to a full-text table. That is one attempt for each process and kind: 200 processes lost 200 in `queue` and in `counter`. To spare it, the query would have to wait, and it may be a reader's.

## The first row of a table

With `AUTOINCREMENT`, a table's first row adds one to `sqlite_sequence`, and that goes as pages. If 100 writers begin on an empty table, *all* of them are adding its first row.
They then took turns at its trees for over 5 s, and the orders through SQLAlchemy ran at 9 a second. Now the owner lets one go on. The others wait until its commit is durable, and then go as rows. The same run then made 37, in a slower build.
