# Checking the promises

The independent check was written from a list of the 78 promises of 0f4ad6b, by someone who wrote none of the code. Every node is a process of its own. Stock SQLite clients
write down what they send and get while nodes and clients are killed, paused, starved, cut off and restarted with old or damaged disks, and plain SQLite replays the record.
The rounds take turns with SQLite 3.40.1, 3.44.0 and 3.55.0. All ran on one machine of 32 cores, whose load average was around 100, around 20 for the runs of fef59dd, and around 35 for those of 633c495.

## The independent check

| commit | rounds | seed | faults | commits | verdict |
| --- | --- | --- | --- | --- | --- |
| 72b4712 | all 12 | 622767 | 350 | 155,123 | **Failed**: D10 three times (1, 1 and 2 below). One lock was also lost to a reset (3), which it counts and lets pass. |
| 72b4712, from 0f4ad6b | `upgrade` | 424902 | 52 | 26,259 | **Failed**, by two mistakes of the check (4, 5). |
| 107fe52, a dev build | `lock`, `ids`, `outages`, `moves` | 270687 | 177 | 44,474 | Held. No lock or row was lost. |
| 724c469, a dev build | `everything`, `doctor`, after the fix of 1 | 622767 | 72 | 88,145 | **Failed**: D10 three times in `doctor` (6). `everything` held. |
| fef59dd | all 12 | 563774 | 361 | 414,406 | **Failed**: D27 and D28 once, in `lock`, by a waiter that was frozen for 4 s (7). The other 11 rounds held. X10: 0. X43: 1, which is that same waiter. |
| fef59dd, from 0f4ad6b | `upgrade` | 111870 | 55 | 21,656 | **Failed**, by mistake 4 alone: all 1,253 violations are that one. |
| fef59dd, from 0f4ad6b | an upgrade of the servers under new clients, on `lock`, `loose` and `brief` | 31337 | 54 | 24,864 | Held. It counted no hold of the lock. |
| fef59dd, from version 3 | `upgrade` | 935805 | 52 | 30,000 | Held. |
| fef59dd | `big` | 42291 | 2 | | Held. An index of 3.1 GB was saved whole. |
| c77eb6e, at a load of 150 to 280 | all 12 | 855947 | 278 | 81,930 | Every promise held, but **the harness failed** in `doctor` (8). X10 and X43: 0. |
| db3292e, a dev build | `lock`, `ids`, `outages`, `moves` | 278106 | 168 | 17,545 | Held. No lock or row was lost. |
| db3292e, a dev build | `disks` | 227466 | 24 | 16,843 | Held. |
| 5c1d331, at a load of 120 to 220 | all 12 | 75195 | 290 | 77,671 | Every promise held, but **the harness failed** in `doctor` (9). X10 and X43: 0. |
| ad9076c | `lock`, `everything`, `ids`, `outages`, `moves`, `merges`, `aborts` | 952071 | 296 | 114,091 | Held. X10 and X43: 0. |
| 633c495, after the last fixes | all 12 | 37154 | 362 | 306,577 | Held. X10 and X43: 0. One lock was lost by a holder that was frozen or cut off, as documented. |
| 633c495, from version 3 | `upgrade` | 389334 | 53 | 38,879 | Held. |
| 633c495, from 0f4ad6b | `upgrade` | 955662 | 50 | 56,566 | **Failed**, by mistake 4 alone: all 949 violations are that one. |
| f29a7b6, at a load of 180 to 240 | all 12 | 814001 | 337 | 69,081 | Held. X10 and X43: 0. |
| f29a7b6 | `big` | 992717 | | | Held. |
| f29a7b6, from version 3 | `upgrade` | 829901 | 47 | 26,031 | Held. X10: 1. The check keeps no record of a round that holds, so its cause and its extension's release are not known. |
| f29a7b6, from 0f4ad6b | `upgrade` | 387942 | 62 | 17,144 | Held. Mistake 4 did not show, so no older extension committed rows after the last old server had gone. |
| 120c7ca | all 12 | 989997 | 350 | 172,018 | Every promise held, but **the harness failed** in `doctor` (9). X10 and X43: 0. It did not test D19 and D30, which the run of f29a7b6 did. |
| 31d5812, at a load of 20 to 60 | all 12 | 700712 | 342 | 295,431 | Held. X10 and X43: 0. One lock was lost by a holder that was frozen or cut off, as documented. |
| 31d5812, from version 3 | `upgrade` | 331275 | 56 | 37,397 | Held. X10 and X43: 0. |
| 1c80c4c, at a load of up to 90 or so | all 12 | 507666 | 334 | 263,238 | Held. X10 and X43: 0. But other runs [broke D19](#mixed-connections-replayed) on this commit. |
| bcdbedd, at a load of 50 to 120 | all 12 at 0.8 of their length, and `upgrade` from version 2 | 61001 | 322 | 118,199 | **Failed**: D7 and D9 13 times, all by the extension of version 2, and not looked into. **The harness failed** in `doctor` (8). |
| bcdbedd | `lock`, `everything`, `doctor`, `big`, and `upgrade` from version 3 | 61002 | 183 | 77,253 | Every promise held, but **the harness failed** in `doctor` (8). |
| bcdbedd | all faults and outages with two groups; an upgrade of the servers from 0f4ad6b; the lock with no faults | 61003 to 61005 | 130 | 56,573 | Held. |
| bd96986, at a load of 50 to 100 | all 12 | 453970 | 334 | 125,515 | Held. |
| 9f678a3 | `everything`, `lock`, `disks`, `merges`, `outages`, `moves` | 430128 | 268 | 107,437 | **Failed** once in `everything`, under B2, B4, B8, B11 and D20 (10). The other five held. |
| 5e22fbc, after the last fixes but one to the Django package | all 12 | 792995 | 337 | 297,136 | Held. X10 and X43: 0. |
| 5e22fbc | `big` | 389343 | | | Held. |
| 5e22fbc, from version 3 | `upgrade` | 908531 | 57 | 29,839 | **Failed**: D10 once, and D55 for the same event, by the extension of version 3 (11). |
| be8351f | all 12 | 44148202 | 340 | 143,529 | Held. |
| be8351f | `big` | 718311 | | | Held. |
| be8351f, from version 3 | `upgrade` | 20439060 | 57 | 20,210 | Held. |
| be8351f, from 0f4ad6b | `upgrade` | 227025938 | 59 | 29,544 | **Failed**, by mistake 4 alone. |
| d68c7c0, at a load of 55 to 180 | all 12 | 251621 | 308 | 57,506 | Every promise held, but **the harness failed** in `doctor` (8, 9). X10 and X43: 0. |
| d68c7c0 | `outages`, and `upgrade` from version 3 | 73372 | 94 | 11,927 | Held. |
| d68c7c0 | `lock` with no faults, for D19 and D30 | 8101 | 1 | 1,348 | Held. |
| 634d205 | all 12 | 935930 | 360 | 158,646 | Every promise held, but **the harness failed** in `doctor` (12). X10 and X43: 0. |
| 634d205 | `big` | 887204 | 0 | | Held. |
| 634d205, from 0f4ad6b | `upgrade` | 597133 | 66 | 30,610 | Held. |
| 634d205, from version 3 | `upgrade` | 599798 | 64 | 24,591 | Held, but X10: 1. No record was kept. |
| 634d205, from version 3 | `upgrade` again, to catch that | 9401 | 59 | 45,882 | Held, but X10: 1, which was [a bug](bugs/grant-on-replaced-link.md). |
| 634d205 | `lock` with no faults | 9301 | 1 | 4,085 | Held. |
| 634d205 | cut links, floods, overload, Ceph and forgeries, [as on d68c7c0](#testers) | 1438 | 84 | 66,599 | Held. |
| 634d205 | requests for the newest fixes | 9101 | 19 | 22,669 | **Failed**, by its own misuse of `verify`. The data that it kept then passed. |

D10 says that errors are the documented ones. D27 and D28 say that the exclusive lock has one holder, who keeps it. The check counts, and lets pass, rows of `RETURNING` that a fault lost (X10)
and locks lost near a reset connection (X43). No run lost a commit, or gave a wrong row.

1. With `PAGEFOLD_SQLITE_INTERNALS=off`, a write that changed nothing and had lost got `SQLITE_INTERRUPT` from `COMMIT`, and not a busy error. Fixed in 724c469.
2. A connection with its own trace callback got `SQLITE_ABORT_ROLLBACK` from FTS5 in an outage. That is the documented `SQLITE_ABORT`, as in 0f4ad6b, but the check compares the extended code's name.
3. Its record was not kept. It is probably the reset that [passed for a death](bugs/reset-connection-loses-lock.md), which the runs below met twice. Fixed in 606deeb.
4. 1,421 commits of rows by an older extension were held against D56. That promise is about version 3, and 0f4ad6b is version 4, whose rows are to be accepted.
5. An extension of 0f4ad6b opened a blob in a database that had just been dropped, and got `SQLITE_CANTOPEN`. The check replayed the error's text as if it were the blob. The replay of that one fork stopped there.
6. In a database that is attached to `:memory:` and has been given any `journal_mode`, a write that changed nothing and had lost gets `SQLITE_INTERRUPT` from `COMMIT`. Nothing is saved. Its journal might be off, so
   it is checked only in the commit's second phase, when SQLite has ended the transaction. On 72b4712 it was `SQLITE_BUSY_SNAPSHOT`. [Fixed since](bugs/attached-unchanged-write-is-interrupted.md),
   and `doctor` then held with the same seed, in a dev build (11,934 commits).
7. A process was frozen for 4 s while it waited in `BEGIN EXCLUSIVE`. The lock came to it 0.8 s into the freeze, and lapsed 3 s later. It woke 0.18 s after that, read the old grant, and its `BEGIN EXCLUSIVE`
   succeeded while another held the lock. It read the version of its grant, its `COMMIT` was busy, and nothing of it was saved. The true holder kept the lock and committed.
   That is the documented [loss of the lock by a frozen holder](../docs/transactions.md), and the check excuses the frozen one. But it orders holders by when `BEGIN` returned, so it took this one for an intruder
   on the true holder. It counted the loss under X43 because a reset, which was not the cause, overlapped the start of the wait. Staged, the same happens on fef59dd and on 0f4ad6b.
   The extension could ask again after such a freeze, but that would not help a process that is frozen just after `BEGIN` has returned. Nothing was changed, and the round was not run again.
8. One of 57 spoiled records was missed. `doctor` sets an answer to 1, and this one was 1 already. With another value the same record is caught, under B2.
9. One of 57 ways to spoil the record had nothing to spoil. It needs a probe of the database `ids`, and in its 30 s the probe had asked only three others. With a probe of `merge` the same record is caught.
   On 120c7ca it had again not asked `ids`, and the same record is caught with each of the four others.
10. On SQLite 3.44.0, in a transaction under `writers=one` that another had overtaken, `integrity_check` [gave a busy error as a finding](bugs/integrity-check-gives-busy-as-row.md). So do 0f4ad6b and a local file
    in WAL mode. The rows were right. The replay of that one fork stopped there. It is a known issue, and the round was not run again.
11. As an owner restarted, a client with the extension of 9bf803e got `SQLITE_SCHEMA`, "no such table: rt", on SQLite 3.40.1. Nothing was lost. That matches [a bug of that extension](failed-operations.md),
    which 946dec6 fixed before 0f4ad6b. The cause is inferred, and was not reproduced. No newer extension met it, and the round was not run again.
12. One of 57 spoiled records was missed. That way edits only the first 30 merges, and its statement first came in the 31st. Spoiled there, it is caught.

The runs of 5c1d331 and ad9076c had no read beside a long hold with no fault, so they did not test D19 and D30. That of 633c495 had 108. Staged on ad9076c, none of 894 reads waited for a holder who had written 40 MB.
The lock was free 0.02 s after its holder's death, and 2.94 s after a freeze.

`doctor` spoils a good record to test the checkers. On fef59dd, 633c495, f29a7b6, 31d5812 and 1c80c4c they caught every spoiled record. On 72b4712 and 724c469 it did not get that far, since its record was not good.
The 3 GB index build was last run on 634d205.
The check says nothing of B16, D11, D15, D17, D32, D36, D38, D39, D41, D43, D44, D48 to D54, D57 to D59, D61 and D62.
On 634d205 other runs checked D11, D38 and D39, and in part D15, D17, D32, D41, D43, D48, D49, D53 and D62. None checked B16, D36, D44, D50, D52, D54, D57 to D59 or D61.

## Crowds under TLS and tokens

That check has no TLS, no tokens and few writers. So a second one put 200 to 1,000 writers in 25 processes, with one scoped token, on three servers. They stood in line for one row while a price that
they had read changed, held rows of `RETURNING` for up to 0.8 s with exact and loose ids, and took the lock in both ways. Four more processes had tokens that ended during the run.
Each attempt was written down, and held against the final rows: nothing lost, nothing saved twice or after an error, no gap in exact ids, no stale read, no overlap of holds, no failed holder,
only documented errors, no crash, and a commit by every writer within some 20 s of the last fault.

A *series* is three kills of a database's owner within seconds. *Tight* is 4 MiB of cache for a server. The *neighbour* is another tenant, with 80 writers that hold locks and send up to 12 MB each.
For seeds 5 to 10, validation by rows was forced.

| seed | commit | writers | faults | commits | verdict |
| --- | --- | --- | --- | --- | --- |
| 1 | 72b4712 | 200 | 3 series, 2 pauses, 1 bout of resets | 12,456 | Held. |
| 2 | 0f4ad6b | 200 | none | 3,827 | **Failed**: I/O errors for expired tokens, and the queue (c). |
| 3 | 72b4712 | 200 | none | 4,922 | Held. |
| 4 | 72b4712 | 1,000, tight, neighbour | 1 series, 3 kills, 4 pauses, 1 SIGTERM, 1 bout | 9,220 | **Failed**: one row lost (a), and the queue. |
| 5 | 72b4712 | 400 | 3 series, 1 kill, 2 bouts | 20,247 | **Failed**: two holders at once (a), 4 rows lost with their token (b), and the queue. |
| 6 | 0f4ad6b | 400 | 1 series | 11,996 | **Failed**: 110 rows lost, and I/O errors for expired tokens. |
| 7 | 606deeb | 300, neighbour | 19 bouts | 49,468 | Held. |
| 8 | 606deeb | 200, tight, and 400 more that write 900 kB each | 4 bouts | 17,428 | Held. Only 16 large writes got past the holders of the lock, and the rest were busy. |
| 9 | just before 107fe52, with its change | 200 | 2 series, 4 kills, 2 pauses, 3 bouts | 36,995 | **Failed**: the queue, for 4 writers. |
| 10 | 107fe52 | 1,000, tight, neighbour | 1 series, 2 kills, 4 pauses, 3 SIGTERMs, 1 bout | 25,474 | **Failed**: the queue, for 275 writers. |
| 11 | fef59dd | 300 | 3 series, 6 kills, 4 bouts | 83,637 | Held. No row or lock was lost. |

No server crashed or stuck, and the neighbour stopped nobody. It used only SQL, and no forged requests.

- **(a)** A reset [passed for a death](bugs/reset-connection-loses-lock.md) if a write was the one to hear of it. Fixed in 606deeb.
- **(b)** A row is given if its token has 2 s left. A series kept the commit waiting for 6 s, and the token ended meanwhile. The next use failed. [**Open.**](bugs/known-returning-row-is-lost.md)
- **(c)** With loose ids, statements with `RETURNING` can all fall back to the exclusive lock, at the start or after a failover, and stay there while the load lasts. If they keep their rows open for long,
  the line outgrows `busy_timeout`, and some writers are busy time after time. 0f4ad6b does the same. From reading, each holder takes the ids of those who wait for a predicate lock, who then ask for the whole database too. [Fixed since.](bugs/returning-stays-under-lock.md)

Seed 11 lost no row and starved no writer, though neither (b) nor (c) had been fixed by then.

Two staged cases also showed that a [predicate lock which had lapsed](bugs/lapsed-predicate-lock-is-reclaimed.md) could be reclaimed, and give an `AUTOINCREMENT` id twice. Fixed in d4c7e2e and 107fe52, but for what that entry leaves open.
A [claim that was refused](bugs/refused-claim-stops-all-writers.md) could also stop every writer, which none of these runs met. Fixed in ed56e7a.

### With frozen clients, proxies, revoked keys and starved servers

These runs add *bookings*, which read and fill three of 182,500 slots and think for 5 ms, and writers whose signing key is removed. In a *freeze*, six client processes are stopped for 1.2 to 6 s.
Only one that was stopped for over 3 s with the lock or a row in hand is excused, and not one that was waiting. *Traced* means that two processes in five set a trace callback, and what it is told is checked.
Behind *proxies*, which the servers advertise, all connections are closed in good order now and then. To *starve* a server is to let it run for 20 ms in every 270 or so, for 32 s.

| seed | commit | writers | faults | commits | verdict |
| --- | --- | --- | --- | --- | --- |
| 20 | c77eb6e | as 21 | | | The harness failed, on a missing log. |
| 21 | c77eb6e, as a control | 200, traced, proxies | 2 freezes, 2 kills, closes | 29,889 | **Failed**, as it should before 79f50d3: 3 times two holders at once, 4 rows lost, and the queue. |
| 22 | 5c1d331 | 200, traced, proxies | 4 freezes, 1 series, kills, closes, 1 revocation | 29,883 | **Failed**: the queue, for one writer (d). |
| 23 | 5c1d331 | 200 bookings | 0.1 core for each server | 11,938 | Held, but the database moved five times (f). |
| 24 | 5c1d331 | 200, traced | one server starved twice, all three twice, 1 move | 19,455 | **Failed**, by a mistake of the check: the last fault outlasted the writers. Each had committed in their last 13 s. |
| 25 | 5c1d331 | 250, proxies | 3 freezes, 4 series, kills, closes | 31,206 | Held. A frozen holder lost its row. |
| 26 | 5c1d331 | 300 | 2 freezes, 3 series, 3 revocations, resets, 1 pause | 52,950 | Held. Frozen holders lost a row and a lock. |
| 27 | 5c1d331 | 300 bookings, traced | 5 freezes, 1 move | 37,900 | Held, with 1.3% aborts. |
| 28 | 5c1d331, at a load of 220 | 300 | 3 series, 1 kill, resets | 26,864 | **Failed**, by a mistake of the check: 29 I/O errors, after a series had kept a database from writers for 21 s. That is past the timeout, and so as documented. |
| 29 | 5c1d331 | 300 bookings, traced | none | 19,565 | **Failed**: 4 traced writers starved (e). 2.1% aborts. |
| 30 | 65cd63e | the same | none | 21,322 | Held, with 1.1% aborts, but 153 attempts of traced writers timed out (e). |
| 31 | 0f4ad6b, on a less busy machine | the same | none | 46,223 | Held, with 0.2% aborts. Traced writers had the same small share, and waited for up to 9 s. |
| 32 | ad9076c | 250, proxies | 5 freezes, 1 series, kills, closes, 2 revocations | 75,456 | Held. Six rows were lost with their key, which is a known issue, and the next use said so. |
| 33 | ad9076c | 250 | 5 freezes, 1 series, kills, resets, 3 pauses | 86,103 | Held. |
| 34 | ad9076c | 300 bookings | none | 234,830 | Held, with 0.03% aborts. Up to 277 that went on to commit were open at once. |
| 35 | 633c495 | 250 | 4 freezes, 4 kills, 1 bout of resets, 1 move, one server starved twice | 156,599 | **Failed**, by the same mistake as 24: the last fault outlasted the writers by 6 s. Each had committed its last attempt. A holder frozen for 3.4 s lost 11 rows, and the next use said so. See (g). |
| 43 | f29a7b6 | 250, traced | 1 series, 5 kills, 1 freeze, resets, 1 revocation | 24,276 | Held, but see (h). |
| 44 | f29a7b6 | 200 bookings, traced | 1 move | 27,495 | Held, with 0.25% aborts. Up to 183 that went on to commit were open at once. |
| 48 | f29a7b6 | 200, traced, proxies | 4 SIGTERMs, 1 series, 1 freeze with a kill | 23,119 | Held, but see (h). |
| 50 | 120c7ca | 250, traced | 3 freezes, 4 kills, resets | 30,320 | **Failed**: the queue, for one writer (h). Frozen holders lost a row and a lock, and were told. |
| 51 | 120c7ca | 250, with callbacks that are set once | 2 kills, 2 bouts of resets | 49,792 | Held. |

After 79f50d3 no row was lost to an expired token or a proxy, and no waiter woke to a lock that another held.

- **(d)** A traced `RETURNING` takes the exclusive lock. With 24 such writers that keep their rows open for 0.2 s on average, all 60 on that database went much as if one at a time. The line was longer than
  `busy_timeout`, and one writer was busy five times running. Without traced writers, in seed 28, the rate fell while failovers went on, and came back within seconds of the last.
- **(e)** Writers that are validated by pages [can starve beside those of rows](bugs/page-writers-starve.md). **Open.**
- **(f)** Starved servers [passed databases back and forth](bugs/starved-server-keeps-databases.md), in this way and in another. Both came with fe55f53, and are fixed.
- **(g)** Each starved server handed its databases over after 23 to 30 s. But until it says that it is starved, its load is low, and so busy servers prefer it: three databases were offered to one
  4 s into its starvation. Another server took them. Had it taken them, it would have kept them for [up to ten minutes](bugs/starved-server-keeps-databases.md).
  As in 28, the writers with loose ids nearly stopped for some 15 s around kills in a row, and then came back.
- **(h)** This is what is left of (d). The traced writers set their callback before each statement, so their `RETURNING` still takes the exclusive lock, and the 60 writers of that database made some 6 rows a second.
  Seed 51 was run to find the cause. With callbacks that are [set once](bugs/traced-returning-holds-up-writers.md) they made some 270, and none of them was ever busy.

In four staged runs on 5c1d331, five holders of the lock or of a row thought for 50 s while one server or all three were starved, with stops of up to 0.35 or 1.4 s. None lost anything.

`pagefold bench` on 5c1d331, with 250 processes under TLS and a scoped token and at a load of 130, had 0.03% aborts in `hot` and `slow`, 1.9% with `--keys serial` and 3.4% with `autoincrement`, and no wrong answer.
With those two kinds of key some process committed nothing in the 8 s.

On f29a7b6, with 200 processes at a load of 180, `hot` had 0.02% aborts with random keys, 0.03% with `serial` and 0.28% with `autoincrement`. No answer was wrong, and each process committed 20 times or more in 10 s.

### Mixed connections, replayed

Here plain connections share two databases with others that have a trace callback, are attached to a local file or to `:memory:`, or have a token that ends. A callback may only log, be set and cleared inside
transactions, or read and write its own connection. They make transfers, bookings by range, savepoints, `RETURNING`, open cursors and holds of the lock. Others run `CREATE … IF NOT EXISTS`, add columns and rebuild a table.
Plain SQLite replays every commit in the order of its version, and each answer, count and id must agree, as must the final dump and the local files. No run lost a commit, gave a wrong answer, or left an outcome unknown. Only that of 0f4ad6b lost a row.

| seed | commit | connections | faults | commits | verdict |
| --- | --- | --- | --- | --- | --- |
| 40 | 633c495, as a control | 64, of all kinds | none | 2,728 | **Failed**: (k) once. |
| 41 | f29a7b6 | 120, of all kinds | 2 kills, 3 SIGTERMs, 2 resets, 1 move | 2,815 | **Failed**: (i) 7 times, and (j) for 5 writers. |
| 42 | f29a7b6 | 92, mostly with callbacks that use no connection | 3 kills, 1 pause, 1 reset, 1 move | 5,612 | **Failed**: (k) once. |
| 45 | f29a7b6 | 40, with callbacks that read and write | 1 kill, 2 resets | 4,352 | **Failed**: (i) 17 times. |
| 46 | f29a7b6 | 12, all attached, with migrations | 2 kills, 1 reset, 1 move | 5,003 | Held. |
| 47 | f29a7b6 | 400, of which 360 have tokens that end | none | 9,734 | **Failed**: (k) 14 times. |
| 49 | 120c7ca | 104, of all kinds | 2 SIGTERMs, 1 reset, 3 moves | 10,738 | **Failed**: (i) 101 times, and (j) for 2 writers. |
| 60 | 31d5812 | 120, of all kinds | 3 kills, 5 SIGTERMs, 2 resets | 14,353 | **Failed**: (l) for 6 writers. |
| 61 | 31d5812 | 62, mostly with callbacks that read and write, or attached | 2 kills, 4 SIGTERMs, 2 resets, 2 pauses | 14,809 | Held, though 28 writes were busy by (l). |
| 62 | 0f4ad6b, as a control | as 60 | 2 kills, 3 SIGTERMs, 3 resets, 2 moves | 6,538 | **Failed**: for tokens that end, 9 I/O errors and one lost row. One holder of the lock failed. No writer starved. |
| 63 | 633c495, as a control | as 60 | 2 kills, 3 SIGTERMs, 2 resets, 2 moves | 5,810 | **Failed**: `SQLITE_SCHEMA` 8 times, and (k) twice. No writer starved. |
| 60 | 1c80c4c | 120, of all kinds | 3 kills, 5 SIGTERMs, 2 resets | 15,514 | **Failed**: (m) for 3 writers. |

- **(i)** A callback that was set once, and queries its connection, was taken for one that had been replaced, once the transaction's snapshot had moved. The application's statement then got `SQLITE_INTERRUPT`, and nothing was saved.
  Staged, that hit 16 of 200 transactions on f29a7b6 and on 120c7ca, and none on 633c495, where such connections went by pages. Fixed in 1b12051, and seeds 60 and 61 did not meet it.
- **(j)** Amid changes of the schema, a lone write to an attached database kept [finding a new schema](bugs/write-beside-migration-gives-schema-error.md), and its writer committed nothing in the last 25 s. With a busy timeout of 10 s,
  one call took 87 s on f29a7b6. After 1485a4c those of the two writers took 29 s. Staged with a timeout of 2 s, the longest call took 11.6 s on 633c495, 8 s on f29a7b6, and 2.4 s on 120c7ca.
- **(k)** A token that ends in the middle of a statement gives `SQLITE_IOERR_READ`, since only an I/O error makes SQLite undo the statement. Nothing is saved. The check expected `SQLITE_AUTH`, the only code that [security.md](../docs/security.md) named.
- **(l)** This is what is left of (j), and it broke D19: no writer is starved. It is new since f1be4a0. A lone write that [keeps finding a new schema](bugs/write-beside-migration-gives-schema-error.md) pauses after it has been prepared again,
  and for twice as long each time. Once the pause is longer than the gaps between changes of the schema, every try is stale, and the write ends as busy. Nothing is saved. In seed 60, with a busy timeout of 10 s,
  that hit 103 of 470 such writes to attached databases, after 25 s as a rule and 32 s at most, and none of 3,137 to main ones. On 0f4ad6b all 434 got through, though one took 49 s.
  It was staged on a main database with a timeout of 5 s, 16 steps in a row and then a quick change every 0.3 s. Three times out of three, the write was busy after 3.7 s on 31d5812, and was saved after some 2.5 s on 0f4ad6b and on 633c495.
- **(m)** 1c80c4c cured (l) for main databases, where the staged write was saved three times out of three, after 3.4 s at most. It did not for attached ones, whose busy handler really sleeps before every try,
  so D19 is [still broken](bugs/write-beside-migration-gives-schema-error.md) there. In seed 60 that hit 96 of 578 lone writes to attached databases, leaving out those whose token ended, and none of 3,371 to main ones. **Open.**

Attached connections go by pages, and in these mixed runs up to two thirds of their attempts were busy.

On 1c80c4c three lone writes were also staged beside each of these migrations, with Debian's SQLite 3.40.1. No write was saved after an error, or lost.

| steps | each holds the lock for | then a change every | busy timeout | database | the writes |
| ---: | ---: | ---: | ---: | --- | --- |
| 16 | 0.15 s | 0.3 or 0.05 s | 5 s | main | Saved after 3.3 s. |
| 16 | 0.15 s | 0.3 s | 5 s | attached | **Busy** after 10 to 15 s, in each of four runs, of which two had one write. On 0f4ad6b they were saved after 2.8 s. |
| 16 | 0.15 s | 0.3 s | 5 s | attached to `:memory:` with Pagefold's VFS | Saved after 3.5 s. |
| 16 | 0.15 s | 0.05 s | 60 s | attached | **Busy** after 141 to 159 s. |
| 200 | no time | | 5 s | main | Saved after 0.4 s. |
| 200 | 0.01 s | 0.3 s | 5 s | main | One saved, and two **busy early**, after 1.6 s. |
| 200 | 0.01 s | 0.3 s | 60 s | main | Saved after 5.6 s. |
| 200 | 0.01 s | 0.3 s | 60 s | attached | **Busy** after 129 to 142 s. |
| 200 | 0.04 s | | 20 s | main | **Busy early**, after 6.1 s. |
| 26 or 200 | 0.15 s | | 5 s | main | Of the six, three saved and three **busy early**, after 3.5 s. |
| 200 | 0.15 s | | 60 s | main | One saved, and two **busy early**, after 24 s. |
| 200 | 0.15 s | 0.3 s | 300 s | main | Saved after 90 s, though the steps took 31 s. |
| 500 | 0.5 s | | 600 s | main | **`SQLITE_SCHEMA`** after 231 s. |

## Long and large transactions, and restarts

Three servers and one etcd, each its own process, with TLS and a scoped token. Workers fork, and the children use their parents' connections. Plain SQLite replays every commit in order, and every failed attempt at its version.
At the end the servers are killed, their disks emptied, and each database is read again. Planned faults are folds, moves and SIGTERMs. Hard ones add kills and pauses. Long transactions stay open for up to 7 s, and large commits have 2 to 15 MB.

| commit | seed | load | faults | commits | verdict |
| --- | --- | --- | ---: | ---: | --- |
| bd96986 | 101 | long and large, planned | 35 | 1,988 | Answers right. **Needless busy errors** (3 below). In five of them the reason was that the transaction could no longer be checked; a large commit had come between, and why the reason differed was not traced. |
| bd96986 | 102 | long and large, hard | 33 | 1,865 | Answers right. **A panic** (2 below). |
| bd96986 | 103 | long and large, planned | 40 | 2,556 | Answers right. **A panic**, and **needless busy errors**. |
| bd96986 | 104 | long and large, hard | 41 | 1,964 | Held. |
| bd96986 | 105 | long and large, pauses | 13 | 1,748 | Held. |
| bd96986 | 106 | 18 large writers, planned | 27 | 2,568 | Held, with 224 large commits. |
| bd96986 | 107 | long, planned | 55 | 4,280 | Held. All 69 transactions without a conflict that spanned a move or a SIGTERM were saved. |
| bd96986 | 108 | long, hard, SQLite 3.55.0 | 34 | 2,432 | Held. |
| bd96986 | 110 | long, pauses | 7 | 868 | Answers right. It was run to confirm the harness's SIGHUP, below. |
| 9f678a3 | 109 | 18 large writers under `BEGIN EXCLUSIVE`, planned | 26 | 2,726 | Held. All 366 large commits were saved. |
| 9f678a3 | 111 | long, planned, SQLite 3.44.0 | 55 | 4,516 | Held. All 73 such transactions were saved. |
| 9f678a3 | 112 | 18 large writers under `BEGIN EXCLUSIVE`, hard | 27 | 1,525 | Held. All 289 large commits were saved. |
| 87646f5 | 113 | long, planned | 32 | 2,448 | Held. All 39 transactions without a conflict that spanned a move or a SIGTERM were saved. |

Three complaints of seeds 101 and 102 were the harness's own. Two failed attempts did not fit their first snapshot; it had moved, and each fits one later version. Children that use an inherited connection drew their parent's random numbers, as
documented, and that check was removed. A paused server died with no message. Its exit status was not kept, but the launching shell ended just then, and doing that on purpose in seed 110 killed one in the same way, by SIGHUP.

| commit | what was tried, without TLS | verdict |
| --- | --- | --- |
| bd96986 | Seed 201: creations, forks, drops and undrops through 26 SIGTERMs. 1,527 commits, 535 creations. | Held. |
| bd96986 | Seed 202: the same with two groups, through 43 kills and SIGTERMs. 1,864 commits, 629 creations. | **Failed** twice (1 below), and the check of those two of ten clients stopped there. No creation was refused. |
| 87646f5 | Seed 203: the same with two groups, through 33 SIGTERMs. 2,794 commits, 940 creations. | Held. |
| bd96986 | A clock an hour behind, a commit, and a kill before the fold: small, of 8 MB, and with two more restarts. | Held: the version before it still opened late in its window. bcdbedd refused it in 2 of 2. Three earlier forms of the test passed on both builds, and so prove nothing. |

These were found, and all are also in bcdbedd or 0f4ad6b:

1. `drop --forever`, within 10 s of a `drop` and while the last owner dies, says "Dropped for good" and deletes nothing.
2. A thread of a server with TLS clients sometimes panics as it ends after SIGTERM (D13). The exit status is 0, and nothing is lost.
3. A commit of over 896 kB makes every write transaction that is open beside it busy, whatever its table, and blames "the schema or the file's header".

## Testers

Five testers who wrote none of the code each took a part of bcdbedd or a commit soon after it, with loads and checkers of their own. Others then tried to break each fix.
Each bug's entry says who found it. They all found new bugs, so more are likely, most of all in the retry packages.

| part | what held | new bugs |
| --- | --- | --- |
| The commit path | About 128,000 commits on random schemas, replayed on plain SQLite, with 125 faults of a cluster and 2,183 restarts. | 3 of rank 3 |
| Servers and storage | About 203,000 commits under TLS, scoped tokens and windows of 6 to 60 s, with 205 faults, 41 of them of disks. 4,000 databases with 200 writers. | 3 hangs, and 7 of rank 3 |
| Clients | About 425,000 commits by Django, SQLAlchemy, Knex, TypeORM and `run`, with 759 faults of one server and its clients. | 5 of rank 1, and 2 more |
| Operators' tools | About 1,600 restores, 1,400 backups and 1,000 recoveries, with 1,100 kills and 160 lost groups. Upgrades from three releases. | 1 of rank 1, and 8 more |
| Machines and Ceph | 92,000 commits through 48 partitions and power cuts. Frozen disks, old OSDs, a full Ceph, rotated keys, and backups on S3 with cells. | 1 of rank 1, and 5 more |

Two failures are **not explained**. One TypeORM run ended with a wrong counter, probably from a request that joined another's transaction, which has been fixed. In one run of partitions with Ceph
(11 faults, 15,856 commits) a last read failed after `status` had passed. Neither the error nor the data was kept, and two runs with the same seed passed.

Four more took be8351f, and four more d68c7c0. These too all found new bugs. The records of the runs on be8351f were not kept.

| commit | part | what held | what did not |
| --- | --- | --- | --- |
| be8351f | The commit path | About 661,000 commits in 371 runs, with 1,842 faults. | Several bugs, since fixed or listed. |
| be8351f | The promises | About 365,000 commits in ten scenarios, with some 780 faults. | B6, B7, D11, D31, D33, D37, D39, D42, D43 and D45. Each is fixed or a known issue. Wrong clocks (seed 59775584) still break D32. |
| d68c7c0 | The commit path | About 199,000 commits on random schemas, replayed on plain SQLite, with kills, pauses, moves and resets. One mismatch (seed 22052) is only presumed to be the harness's. | 2 bugs of rank 2, and 3 of rank 3. |
| d68c7c0 | The promises | 37,914 commits through 96 cuts of links between machines, 31,467 through 49 floods by strangers and tenants, 3,840 in 9 overloads, and 5,996 through 60 other faults. | D38: four of 38 forgeries [passed `verify`](bugs/forged-manifest-passes-verify.md). |
| d68c7c0 | Clients | Twenty runs of Express, Django and Flask with kills and pauses. `run` with 2,500 databases. | 3 bugs in Node's `retry`. |
| d68c7c0 | Operators' tools | About 25 runs of random commands against a model, 270 damaged backups, and the recovery of 4,500 databases. | 1 of rank 2, and 3 of rank 3. |

## The other checks

All are release builds, unless the row says otherwise, and ran at a load of 40 to 280.

| check | commit | verdict |
| --- | --- | --- |
| The demo | 65cd63e | Passed. |
| Power cuts on simulated drives, seed 216595 | fef59dd | Held through 21 cuts of `serve` and `cluster up`. Both controls without `fsync` lost commits, as they must. |
| The same, seed 932388 | f29a7b6 | Held through 25 cuts. Both controls lost commits. |
| The same with Ceph, seed 524258 | fef59dd | Held through 5 cuts. |
| `scripts/fault-check 1 4` | 65cd63e | Held: 123 faults and 1,041,633 transactions. That is four of its eight rounds, and without full disks, which take a capability that the machine lacks. |
| `scripts/fault-check 5 2` | ce20b3f | Held: 66 faults and 1,148,241 transactions, in two rounds and without full disks. |
| Power cuts, seed 423022 | 5e22fbc | Held through 19 cuts. |
| `scripts/fault-check 7 1` | be8351f | Held: 38 faults, in one round and without full disks. |
| `scripts/test`, at a load of 90 | 63a92c4 | **Failed** in one of 1,691 tests. [Fixed](bugs/first-contact-cuts-timeout.md). |
| `scripts/test`, at a load of 120 to 240 | d68c7c0 | **Failed** in five tests with Ceph, which gave up waiting. In three, its daemons did not answer their checks in time, and the other two were not looked into. The run was stopped after 49 tests. |
| The demo in a fresh clone, the TCL suite and Django's | be8351f or 5e22fbc | Passed, with 188,099 and 13,635 tests. |
| `scripts/test` | c66d3a1 | Passed, with 1,715 tests, those five among them. |
| Power cuts, seed 455596 | 634d205 | Held through 30 cuts. Both controls lost commits. |
| `scripts/fault-check 9 1` | 634d205 | Held: 41 faults and 638,122 transactions, in one round and without full disks. |
| The TCL suite, Django's and the 12 programs | 634d205 | Passed. |
| `tests/programs/run` | fef59dd | All 12 passed. |
| | c77eb6e | **Failed**: `wagtail-retry`, by 25 requests, and by 26 when run alone. 65cd63e lost none beside it. [Fixed](bugs/returning-keeps-other-requests-from-repeating.md), and it then lost none. |
| | between 6f340fd and 120c7ca | **Failed** once: in `wagtail-retry` 9 requests got an error and left a page, against 3 errors and 1 page on a local file. Its log was not kept. [The program's own timeout](#wagtail-on-a-starved-machine) gives the same. |
| Django's suite, with and without `--rows` | fef59dd | Passed, with 13,635 tests. |
| | c77eb6e, `--rows` | **Failed**: `test_crafted_xml_performance`, which compares the times of parsing. It had failed on a local file too, in the first run. |
| | c77eb6e, with the fix for `wagtail-retry` | Passed, without `--rows`. |
| The TCL suite | fef59dd | **Failed** in a trial without the harness's removal of `test.db`: `trans` starts a child, which wrote a local file. Children now run through Pagefold, and it passes. |
| | c77eb6e | Passed. |
| The TCL suite with `--rows` | fef59dd | **Failed**: 226 tests in 9 files, of which 2 fail on 0f4ad6b. [Fixed](bugs/new-table-is-taken-for-a-rollback.md) in c77eb6e, but for one that is now a listed difference. |
| | c77eb6e, as a dev build and a release build | Passed. |
| speedtest1 | fef59dd | Passed. With `--rows` the hashes agree too, but the run **fails** since no commit goes as rows. So it does on 0f4ad6b. |

Nine late fixes were also tried with faults and variants, on fef59dd:

| fix | what was tried | verdict |
| --- | --- | --- |
| 606deeb | Resets right behind a holder's requests. | Held in 104 holds. 72b4712 lost 21 of 99. |
| d4c7e2e, 107fe52 | A freeze, a silent cut, a reset and an orderly close, each followed by a failover. Twelve true holders through two failovers, quick and slow. Extensions and servers of 0f4ad6b. | **Failed** for the orderly close, which let an `AUTOINCREMENT` id be saved twice. It no longer does after 79f50d3. |
| ed56e7a | Eight refused claimants at once. | Held. Writers were let in after 3 s. |
| 8351c6d | 1,800 mixes of attached databases, journal modes, cursors and rivals, on SQLite 3.40 and 3.55. | No wrong answer. In 330 a commit was busy once for an unrelated one, which is a known issue. |
| 4456712 | Five ways to end a failed transaction, after four kinds of work. | Nothing beyond its known issue. |
| 9e62144 | 552 starts beside a live server of either release, and 25 races of four starts while the lock file was being removed. | Held. |
| 430b7cd | 22 ways to copy a template. | **Failed** for `fopen` and `creat`. [Fixed since](bugs/replaced-file-keeps-old-data.md). |
| 6a73fc1 | Closed streams through spills, a failover and a fork. `sql` with SIGCHLD ignored. | Held. |

### Wagtail on a starved machine

`wagtail-retry` was run again with every statement timed, on the server and extension of f29a7b6, with the Python packages of three commits.
Each cell has the requests that failed, and in brackets those of them that left a page.

| 32 writers | requests | local file | 0f4ad6b | 6f340fd | 120c7ca |
| --- | ---: | ---: | ---: | ---: | ---: |
| One transaction sleeps for 4.7 s with the lock | 96 | 16 (6) | 0 | 2 (2) | 0 |
| It sleeps for 6 s | 96 | 12 (8) | 15 (15) | 10 (10) | 7 (7) |
| The server is stopped for 6 s | 96 | | | | 19 (19) |
| Either stall of 6 s, twice, with Django's `timeout` at 30 s | 384 | | | | 0 |
| Four sites share one core, four times | 384 | 132 (53) | 1 (0) | 36 (0) | 11 (0) |
| Six sites share one core, twice | 128 | 75 (37) | 85 (0), 70 (0) | 51 (0) | 77 (1), 72 (0) |

Every request that left a page had saved its first transaction, and then waited out Python's `busy_timeout` of 5 s in the line for the lock, as on a local file. None had lost a conflict.
The middleware serves the others again, so after one stall every failure leaves a page, as in the run that failed. It can't keep a request whole that does not get the lock in time.
The failures that left nothing lost their first commit after the middleware's 10 s were over. That was recorded for the last row, and the times in the row above fit it. Nothing was changed.

## The reported bugs

On a release build of a1f7118, 136 of the 141 reproductions of 0f4ad6b passed, and so did all 58 of 9bf803e. Three still show, at least in part: `client/known_kept_snapshot`,
`client/known_returning_row_is_lost` and `cluster/new_address_stops_cluster`. Two can no longer reach their faults: `client/late_report_is_swallowed` and `client/commit_check_comes_too_late`.
Someone who did not write those two fixes showed both dangers in another way on 0f4ad6b, and found them gone.

On 633c495, 136 passed, and all 58. `client/known_returning_row_is_lost` still shows, for a process that is frozen for over 3 s. Besides the two above, `programs/never_retry_is_ignored` can't reach its fault: its
control needs a saved commit to be repeated. With its rival in another process it shows on 0f4ad6b, and passes now. `server/line_of_losers_overflows_stack` lined up too few writers in that run, beside other load.
In 24 more runs it passed 21 times and missed its set-up 3 times, against 22 and 2 on fef59dd. No server died.

On a release build of ce20b3f, 137 passed, and all 58. `client/known_returning_row_is_lost` still shows for the frozen process, and the same three can't reach their faults.
So it was on 5e22fbc and on 634d205.

## After the changes of design for protocol version 5

The independent check, on release builds, with a rolling upgrade from 23cab19 under its extensions:

| commit | seed | faults | commits | verdict |
| --- | --- | --- | --- | --- |
| e2bee3f1, rounds at 0.6 of their length | 421817 | 237 | 137,333 | Every promise that was tested held. |
| 3467d10f, on SQLite 3.40 and 3.55 | 700204 | 385 | 184,703 | No promise was violated, but **the harness failed** in its test of itself. |

That test spoils an answer in a sound record, and expects a checker to notice. It wrote `1` over the answer to `SELECT sum(up) FROM oncall`, which the kept record shows was `1`. The run was not repeated.
Neither run had the 3 GB index, or a read beside a long hold of the lock. The only change to the programs after 3467d10f is to the signals of `sql`'s child processes.

An earlier, shorter round failed with 3,474 violations, all of one kind: with `PAGEFOLD_SQLITE_INTERNALS=off`, a connection with its own trace callback was refused. That led to `off` and `never`
([two-modes.md](two-modes.md)).

| reproductions | on | result |
| --- | --- | --- |
| the 14 of rank 1 for 23cab19 | e2bee3f1 | all fixed |
| the 141 for 0f4ad6b | e2bee3f1; those of clusters and load on 3467d10f | 136 fixed. `known_returning_row_is_lost` shows for the frozen process alone, as before. Four can't reach their faults: `late_report_is_swallowed`, `commit_check_comes_too_late` and `never_retry_is_ignored`, as before, and `typeorm_stops_committing`, since nothing conflicts under `retry` now. |
| the 58 for 9bf803e | e2bee3f1 | all fixed |
| `tests/programs/run` | 3467d10f | 12 of 12 passed |

Not run: the project's own long fault check, power cuts, the TCL and Django suites, and the mutations of `break-rules`, whose patterns still apply.

## After placement, layers by range, tree locks and ordered ids

| build | seed | with | faults; commits | result |
| --- | --- | --- | --- | --- |
| 6369f391 | 83591 | an upgrade from 23cab19 | 350; 88,305 | No violation. The harness failed in the round that tests the checker itself. |
| a712ad6f | 998736 | the same, and SQLite 3.44.0 in turns | 420; 388,860 | **One violation,** of a kind that was known. |

In that one, `integrity_check` inside a transaction with `writers=one` gave [a busy error as a row](bugs/integrity-check-gives-busy-as-row.md). The digest of all rows that it had read was right.
We then reproduced it on 3.44.0, with a commit between a transaction's first read and its check. 23cab19 gives the same row, and so does a local file in WAL mode. It was not fixed, and the round was not repeated.

Neither run had a commit by an older extension, or an index of 3 GB. The check does not cover the second region, the feed or moves between cells.
On a712ad6f, all 12 of `tests/programs/run` passed, and the 94 reproductions of bugs in 23cab19 and 9bf803e stayed fixed.
