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
| `tpcc-rowids` | While its pages were missing, a read with `LIMIT 1` locked a whole district, and an update locked a row that it could have merged. | None yet. Having such reads wait for their pages before they lock gave 190 a second with 9% aborts, against 148 with 0.5%, and was taken out. |

## Lone statements under `writers=one`

A lone write that SQLite can run again unseen needs no lock. It takes exact ids whatever the database allows, and the lock after three losses or 100 ms.
Hooks and the application's functions could count the runs, so those keep the lock.

We did not build a lock that reserves only what its holder has touched. Two such reservations grow towards each other, and then one holder has to fail.
Not failing is all that the lock is for.
