# Relays, tried in pairs with the other parts

Relays are on by default, and had not been tried with TLS, a second region or an upgrade. This check was made apart from their authors, on d4e1351d and then on the changes up to 6edebf71.
**It found no lost commit and no wrong row.** The machine was overloaded throughout, so it says nothing of speed.

## What it found

| found | how | now |
| --- | --- | --- |
| `verify --digest` said that no kept version had a digest that `log` had shown. | `pagefold-audit run --seed 32 --also relays`, on eight servers | 8d450b61 had just fixed [that bug](bugs/relay-takes-over-without-digests.md). See below. |
| A writer could wait for ever behind a stream of shared locks. It could be passed because it had an earlier rival, but that rival was waiting for it. | reading a93dfac8, and then a test | Fixed in c3825528. |
| After a failed write, the log's thread spun while its second write hung. | reading a6bc5473. Seed 701651 then hung there, once every database counted as very busy. | Fixed in 68011457, and that seed's range passes. |

The failed round's record was deleted before it was read, so its cause is inferred. A script noted a digest, folded, had a relay take over, and ran `verify`. Without the fix, 12 of 25 rounds gave the same message, and with it none of 26.
In both, digests were only hidden, and none changed. Seed 32 then passed with the fix.

## Seed 52567

It had [left a request waiting once](relays.md#a-chain-of-relays-and-a-false-alarm), and never again. **It was the bug that 601d9b78 fixed.**

The first guess was the real time in `WorkTime`. But stopping the process at random changed nothing. The same 24 seeds gave other totals each time that they ran on eight threads, and always the same when each ran alone.
Tokio numbers the tasks of all runtimes from one counter, and a killed server drops its tasks in an order that depends on those numbers. A thread that only spawned empty tasks beside the simulation changed the course of 2 of the 24 seeds, and 52567 was one.

| seed 52567 | alone | beside that thread |
| --- | --- | --- |
| at 8cbefb6a, before the cures | passed 3 of 3 | **failed 14 of 24,** each time with a relay detached for "the log lacks version 23" and a request left waiting |
| at d4e1351d | passed | passed 24 of 24, and 15 of them took another course |

**So a seed with relays that fails among others may pass alone.** Run its range again. A process for each seed would end that, and is not built.

## The 31 bookings

[That count](where-the-time-goes.md#the-cell-again-with-relays) is still not proved harmless, since its cluster is gone. The benchmark compares one reading with the ledgers of all runs, and does not check that they had ended. So a check that begins early
does report too few. Of the two cures for relays since then, one concerned a stall, and the other a writer's snapshot, which its commit still validates. No run below lost an acknowledged commit.

## What held

A *sweep* ran four servers with two relays on a real etcd. Its clients made transfers, orders with exact and loose ids, changes of one busy row, staged rewrites, `RETURNING`, `BEGIN EXCLUSIVE`, indexes and `VACUUM`, and were frozen and killed.
Owners and relays were killed, paused, restarted without their caches and moved, beside purges, `locks --end` and changes of `ids` and `secure_delete`. Each read was checked for freshness and against the order of commits, and each outcome and id against the final rows.
Fourteen sweeps of 25 to 100 s, some with only part of that, had 54,103 acknowledged commits.

| relays with | trial | outcome |
| --- | --- | --- |
| TLS and tokens | six of the sweeps | all right |
| an upgrade | Three sweeps from 0.1.0, one server at a time, with clients of both releases. Two had faults between the steps, and one had `pagefold-audit watch` beside it. | All right. Relays came 24 to 28 s after the last old server had stopped. |
| old clients | Six programs of 0.1.0, busy and idle, through 40 moves, pauses and restarts | No error but busy. It was not shown that one met a detached relay. |
| a promotion | a sweep with both releases' clients, and `pagefold-audit run --seed 31 --also relays,promotion` | No commit was lost, and the source took none afterwards. |
| a lost source | seed 39 with `lost-source` and Ceph; and a holder's commit under way at a paused relay, during `promote --source-is-down` | All promises were kept, and the commit was refused. |
| large transactions | 30 commits of 30 MB, each with a fault begun within 0.4 s | Each was saved once, and whole. |
| revoked and expired tokens | idle, reading, writing, under the lock, and with 20 MB written; some with both relays paused | Nothing was served or saved. |
| `drop`, `drop --forever` and `restore` | with an open writer, with and without both relays paused; and a sweep with drops, undrops and a window of 3 s | No stale read. No old connection reached a new database of that name. |
| a purge | after a move to a relay, and with a relay that was restarted or had been replaced | The erased word left all disks, and the relays' files of current pages too. |
| crowds on exact ids | six of the sweeps, with 180 to 360 threads in processes that froze for up to 0.5 s | No gap, repeat or id out of order. Between a quarter and three quarters of attempts were busy. Where the reasons were counted, most were timeouts. |

Three trials were wrong at first. One sweep called `verify` with a wrong option. A revoked reader seemed to be served, but had every page in its cache. And a sweep's clients made a dropped database anew by opening it.

## The changes that came meanwhile

| check | outcome |
| --- | --- |
| The simulation's five tests, 1,000 new seeds each, with every database counted as very busy so that two writes overlap. At its usual rates none does. | passed |
| The same as they are, 500 more seeds each, on 6edebf71 | passed |
| The serial replay, eight new seeds in each of its ways but tiny caches, with the changes to row locks and ids | No difference. Two ways were first cut off after 90 s, and passed with more time. |
| Tests that were changed | Two of placement now expect the new rules, and keep their old cases. None was loosened. |

**Not tried:** relays that the planner appoints by load, and its new reasons to move, which were only read; relays across cells; a funnel under a database that is really very busy; TLS together with Ceph; and a power cut.
