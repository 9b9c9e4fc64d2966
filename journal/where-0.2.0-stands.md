# Where 0.2.0 stands

## Open losses and wrong answers

| what | evidence |
| --- | --- |
| **Without our package, Knex's `await trx.commit()` succeeds though a fault has failed the commit.** | A script. It does so on a local file too. [Twelve attempts](bugs/knex-alone-confirms-lost-commit.md) failed or were ruled out. |
| After a `longjmp` out of a callback, a thread that is handed a connection at a closed one's address may save a failed transaction in part. | [Only from reading.](bugs/jump-spoils-threads-other-connections.md#other-callbacks) |
| An expired time was answered 8 s after the window's end, soon after all servers' dates had been stepped back. And a good version was once refused beside a restart. | [Once each,](last-checks.md#the-final-code) on the final code. Both break promise 4, and neither gave a wrong row. |
| 31 bookings were missing once, in an early run with relays. | It has not recurred. A check that began too early would explain it, and [that is not proved](relays-in-pairs.md). |

The last trials found and fixed three more: [jumps out of callbacks](bugs/jump-spoils-threads-other-connections.md), [a gateway that answered while its SQL still ran](trials-in-pairs.md), and [a fork that did not verify](bugs/relay-takes-over-without-digests.md).

## Goals that are missed

The figures are of 6edebf71, and [benchmark-runs.md](benchmark-runs.md#020-as-a-whole) has their methods. Those marked *earlier* are of older builds, and were not measured again.

| goal | must | measured |
| --- | --- | --- |
| the fleet, for five minutes within the limits | 80,000 a second | **None was within them.** [500 machines](the-large-run.md) served 45,700 and 59,500, with p99s of minutes. |
| the p99 is normal after a rack's loss | 15 s | never, even at 40,000 a second |
| the longest write when the owner is paused | 1.5 s | 3.9 s, for a cause that is not known |
| the owner's core at 5,900 a second | 60% | 64% |
| faults within their bounds | 15 of 18, and none over 3.5 s | 11. The longest wait was 1.8 s. The rolling restart did not end in its time, and later had one of 2.3 s. |
| served in overload, of the best | 0.85 at three times | At twice: 0.91, and 0.37 with a busy timeout of 100 ms. |
| the longest wait in ten minutes with no fault | 0.25 s | 0.33 s, *earlier*. It was 0.23 in 265 s. |
| `hot`, of `READ COMMITTED` | 1.1 | 1.02 |
| its serial time | 50 µs | 52 |
| `fleet`'s server side, of 0.1.0's | 0.75 | 1.08, for a cause that is not known |
| an aged `peak` at 11 GB, of that at 107 MB | 2.0 | [2.2 to 2.4](present.md), *earlier* |
| 20 GB under the busiest database's load | 5,900 a second | [3,685](large-databases.md#the-run-at-full-size), with every answer right, *earlier* |
| aborts in every mix | 5% | [6 to 22%](few-busy-errors.md#rows-and-then-a-full-text-index) in one mix with new processes, *earlier* |
| SQLAlchemy and Node, of PostgreSQL | 0.8 | [0.78 and 0.73](few-busy-errors.md#beside-postgresql), *earlier* |
| the suite in a new clone | 15 min | 16 min 46 s |
| no driver stays stuck after a failure | | Laravel on PHP 8.2, Ruby after `Timeout` and some Python programs that never roll back [still do](failed-stays-failed.md). |
| the gateway stops SQL at its time limit | | [One long call of a function](gateway.md) can't be stopped. |

## Goals that are met

| goal | must | measured |
| --- | --- | --- |
| one database on eight cores, within the limits | 5,900 a second | met for 6 s, and *earlier* for 300 s |
| the longest read when a relay is killed; paused | 100 ms | 32; 88 |
| the longest write when the owner is killed | 1.5 s | 0.68 |
| `hot` with exact ids, of 0.1.0's | 1.4 | 1.47 |
| the owner alone | 18,000 a second | 20,105, but 8,870 in one of three runs |
| `saas` with queues, of `READ COMMITTED` | 0.6 | 1.57, or 1.01 of its best trial |
| at 11 GB: reads of packs for a transaction | 2.6 | 1.0 to 1.1, *earlier* |
| a cold join or `IN` list: round trips; s | 250; 2.5 | 23 to 44; 0.6 to 2.0, *earlier* |
| a cold `DELETE`, round trips | 150 | 27, *earlier* |
| a full scan | 200 MB a second | 244 to 297, *earlier* |
| the file, of a local one | 1.12 | 1.02 at 22 MB, *earlier* |
| bytes kept for a row of a batch | 300 | 10 to 35, *earlier* |
| the longest write beside `DROP INDEX` | 1 s | 0.037 |
| Django with ids for each table, of PostgreSQL | 0.8 | 0.88 and 0.90 |
| its busy requests among 200 processes | 0.5% | 0.29 and 0.37% |
| orders through a loop | 570 a second | 948 |
| with no setting: busy on a quiet site; in bookings; in new processes | 0.3; 1; 6% | 0.09; 0.52, but 1.71 once; 4.0 |
| the gateway: time added; reads a second | 0.5 ms; 20,000 | 0.24; 27,532 |
| methods of `Node`; `History` | 100 | 80; 89, though the latter's parts are only views of it |
| the manual | about 20 pages and 250 KB | 22 and 230 |

## Not tried independently

- [The count of calls for each connection](bugs/jump-spoils-threads-other-connections.md#other-callbacks) (9f00c884) and [the pacing of lookups](lookups-in-a-slow-group.md) (31648981) were each read by one other, and met [the last checks](last-checks.md#the-final-code). Nobody has set out to break them.
- The last rule for timeouts in a row's line (f6681c21) has not run under overload.
- [The new rules of placement](quick-log.md#the-owner-and-its-relays) were only read. They and the quick log ran in the large run, whose databases passed their checks.
- Most of the late fixes in [losses-by-rule.md](losses-by-rule.md).
- Relays across cells under deliberate faults, and the gateway or the local file of pages with TLS, Ceph or a full disk.

Many of the newest [known issues](../docs/known-issues.md) have no test.
