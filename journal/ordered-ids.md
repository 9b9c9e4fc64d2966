# Ordered ids

## The problem

Exact ids make writers take turns if their number of inserts varies. Loose ids don't, but they break a habit that is common among SQLite's
users: polling `id > ?`. Few programs count on there being no gaps, and many on the order.

## The options

| | against |
| --- | --- |
| Loose ids, and hide rows until all lower ids have ended | a reader would miss an acknowledged commit |
| Give ids at the commit | the application has seen them by then |
| **Blocks of ids, committed in their order** | a slow holder delays the commits behind it |

## What was built

An ordered allocation stands in the [same line](lines-of-ids.md) as exact ones. Validation has one new condition, `MaxRowid::AtMost`: the table's
highest id must not have passed the start of the block. That rests on the newest version alone, so the owner has nothing to remember
through a failover, and a wrong block costs only an attempt.

A process that has seen its statement take a steady number asks for just that, and leaves no gaps. Others get half as many again as
any recent commit has taken, up to 64.

A client of version 4 is told that the ids are exact. Its ids can't count on a block, so it is told them only once the holders before it are durable.
The setting is refused until every server has been upgraded.

Exact ids stay the default, since a program that numbers invoices would go wrong in silence.

## Figures

Single runs with 200 writers and 1 ms on every link, on a machine that was busy with other work.

| | a second | aborts |
| --- | --- | --- |
| `files` with exact ids | 180 | |
| `files` with ordered ids | 1,436 | 0.02% |
| `files-without-rowid` | 1,704 | |

The first build gave only 642. Each request for ids moved the snapshot, since the last leaves of a busy table differ in every version, and a move makes all of a transaction's changes anew.
A transaction with more than a few changes now moves only if the rows that it needs differ.

## An independent check

Ten processes inserted into three kinds of table through two restarts, with savepoints, `RETURNING`, rows of 5 MB, statements that go as pages, `writers=one` and the previous release's extension.
A poller found all 8,950 rows, in the order of their commits and under the ids that their writers had seen. With exact ids the same run left no gap.

The fault check's first round with an `ordered` database (seed 47) reported 15 violations, in five databases. They came from the checker. A connection that is opened in an outage names no version,
and afterwards the newest. If all of its transaction's statements had failed, that change was taken for a commit. With that mended, a round with the same seed kept every promise.
