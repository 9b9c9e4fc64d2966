# The last checks of the promises

These were made by someone who wrote none of the code that they check. The checkers are those of [promise-check.md](promise-check.md), which are kept outside this repository.

**No run lost a commit or gave a wrong row.** Two found one bug, in which [a relay that takes over hides digests](bugs/relay-takes-over-without-digests.md), which is fixed.
**On [the final code](#the-final-code) promise 4 was broken twice, and that is open:** a good version was refused once, and an expired time was answered once.

The earlier ones ran on release builds without LTO, on 32 cores under a load of 100 to 1,200. A round then made about a quarter of the commits that it did on aebd363. We did not look whether any database reached the 200 a second at which
[the quick log](quick-log.md) begins. The previous release was an optimized debug build of aebd363.

## The checker had stopped aiming at the owner

`check` spoils a good record in 57 ways, and only 56 were caught. The other, "a deposed owner answered", had nothing to spoil: the record had no probe.
The checker speaks the protocol by hand and names no version, and such a client is [now refused](serving-only-the-last-release.md). That hid two things:

- No probe asked a deposed owner or a standby for the newest version.
- The same code finds the owner. So each fault that was meant for the owner, in `check` and `check-features`, hit one of the three servers at random. `check-habits` asks `pagefold info`, and was not affected.

So we ran a *mended* copy too. No limit, timing, workload or checker differs in it. It names a version, can use TLS, has relays answer its probe, and bears a thread that ends while it is being frozen.
With it all 57 are caught. One other has since read its changes, and found no check weakened.

## The runs

Each ran once. A row's rounds took turns with SQLite 3.40.1, 3.44.0 and 3.55.0 where the checker is `check`. *Relays* means `PAGEFOLD_RELAYS=2`, under which relays answered from 5,000 to 63,000 of the writers' requests in a round.

| commit | run | seeds | faults | commits | verdict |
| --- | --- | --- | --- | --- | --- |
| d4e1351d | `check`: `everything`, `upgrade`, `no-turns`, `lock`, `outages` | 852226, 767409 | 202 | 26,227 | Held. |
| d4e1351d | `check`: the index of 3 GB, `aborts` | 817329, 287768 | | | Held. |
| d4e1351d | `check`: `doctor` | 611206 | | | Held, but **56 of 57**, as above. |
| d4e1351d | mended, TLS: `everything`, `lock`, `ceph`, `upgrade`, `disks`, `ids`, `merges`, `outages`, `moves` | 595076, 365910, 442684 | 278 | 53,531 | Held. |
| d4e1351d | mended, relays: `everything`, `lock`, `upgrade`, `disks`, `ids`, `outages`, `moves` | 653813 | 273 | 25,231 | Held. |
| d4e1351d | mended, relays: `merges` | 653813 | 34 | 2,315 | **Failed:** a fork did not verify. That is the bug. |
| d4e1351d | mended, relays: `ceph` | 510167 | 12 | 4,823 | **Failed** once under D26 and D28, [falsely](#a-holder-that-is-busy-in-an-outage). |
| d4e1351d | mended `doctor`, with TLS and with relays | 533964, 537056 | | 3,340 | Held, but **51 and 56 of 57**. The starved records lacked what the rest spoil. |
| d4e1351d | mended `check-features`: `faults`, `disaster`, `indexes` with 0.1.0's extension | 194046, 425866, 858740 | 127 | 6,296 | Held. |
| d4e1351d | the same: `promotion` | 941748 | 31 | 2,115 | Held, but **60 of 61**, for the same lack. |
| d4e1351d | `check-habits`: `everything`, `once`, `builder` | 445067, 506509, 495761 | 40 | 6,329 | Held. |
| d4e1351d | the same: `cursors` | 961972 | | | **The harness crashed,** as a thread that it was freezing ended. Nothing was checked. |
| d4e1351d | mended `check-habits`: `cursors` | 459979 | 27 | 979 | Held. |
| d4e1351d | the fault check for 200 s: relays, four servers | 699821 | | | All kept, but **it failed as untested:** no move fell into a calm time. |
| d4e1351d | the same: relays and TLS | 534346 | | | All kept. |
| d4e1351d | the same: relays and eight servers, and so funnels | 8101 | 11 | | **Failed:** the newest commit had no digest, just after a relay had taken over. That fits the same bug. |
| 555c7079 | the same | 8102 | 18 | | All kept. |
| 555c7079 | mended, relays: `merges`, `ceph`, `lock`, `ids`, `outages`, `doctor` | 41283 | 172 | 34,074 | Held, with 57 of 57. |
| 555c7079 | `check`: `ceph`, `disks`, `ids`, `merges`, `moves`, `cold` | 970134, 30561 | 154 | 44,968 | Held. |
| 555c7079 | mended `check-features`: `promotion` | 75457 | 37 | 2,905 | Held, but **59 of 61**: the record had no purge to spoil. |

555c7079 has the fix. Only its `doctor` is known to have had reads beside a long hold of the lock, 110 of them. The fault check was run as `pagefold-audit run`, and not as the hour of `scripts/fault-check`.

Of the 16 scenarios of scale, on d4e1351d, 13 were met. They want a quiet machine, so the three that fell short say little:

| scenario | result |
| --- | --- |
| a small machine joins | a write p99 of 312 ms, where 250 is wanted |
| waiters swamp a slow owner | 548 of 1,200 a second afterwards, where 1,080 is wanted |
| rows, then a virtual table | 7.2% and 3.0% aborts, where under 5% is wanted. Run again beside 0.1.0, it had 7.1% and 5.8% against 10.0% and 6.0%. |

Of the 21 reproductions of aebd363's bugs 17 were fixed, three could not reach their faults, and `hogs_are_billed_to_database` showed, [as in the other run](reproductions-on-0.2.0.md).

Some first tries failed in their set-up. `cold`, the waiters and the hogs lacked `pagefold-bench`, and three reproductions lacked test code that has moved. The three unclear ones were tried twice.

## The final code

These were ordinary release builds, with all rounds of a set side by side on 32 cores. The first set is of 31648981, under a load of up to 400. The second is of 9f00c884, which is the final code, and adds only
[the count of calls for each connection](bugs/jump-spoils-threads-other-connections.md#other-callbacks). It repeats the rounds that had not got started. `check` took turns with SQLite 3.40.1, 3.44.0 and 3.55.0, and upgraded from aebd363.

| run | on 31648981 | on 9f00c884 |
| --- | --- | --- |
| `check`, its 13 rounds with the index of 3 GB; seeds 123464 and 143461 | All held. Its `doctor` caught 56 of 57, as above. | Eleven held. **`moves` and `ceph` failed,** as below. |
| mended, with TLS: nine rounds; seed 256201 | All held. | not run |
| mended, with relays: nine rounds; seeds 760943 and 597660 | Seven held, and `doctor` caught 57 of 57. `ceph` was busy as it made its tables, and `lock` made too few commits. | `ceph` and `lock` held. `doctor` ran out of time. |
| `check-features`, mended | All four held, but the self-test of `promotion` caught 58 of 61. | All held, with 61 of 61. |
| `check-habits`, mended | Three held. **`once` failed,** as below. | All four held. |
| the fault check with relays, without and with TLS | Both were busy as they made their tables, and checked nothing. | The first kept all. **The second failed,** as below. |
| the 16 scenarios of scale | All were met. | not run |
| the reproductions of aebd363 | 17 fixed, 3 unclear, and `hogs_are_billed_to_database` shows. | not run |
| those of 5645dc8 | 123 fixed, and 5 unclear. | not run |
| `tests/programs/run`; the README's `demo` in a new clone | 12 of 12; passed | not run |
| `.ci/run` in a new clone | not run | Passed in 16 min 46 s, beside a release build. |

| failure | what we found |
| --- | --- |
| `ceph`: in a fork, commit 100 read other rows than the replay | **The checker guessed wrong.** A client was killed with two commits under way, and one of them became version 66, which nobody read. The replay took the later. The answer's hash is exactly that of the rows with the earlier one, and the replay's is that with the later. The rest of that fork was not replayed. |
| `moves`: opening a version gave `SQLITE_CANTOPEN` after 40 ms | **Open.** The version had been acknowledged 5.5 s before, and a server's restart was just ending. The record has no reason, and it was not reproduced. |
| the fault check, seed 521744: a time was answered 28 s later, with a window of 20 s and a grace of 5 | **Open.** No other check flagged that read. All servers' dates had been stepped back shortly before, which probably kept the window longer. |
| `once`: `transaction(fn)` was twice busy before its timeout, and had called nothing | It was 11 s after an outage, and readers were still busy for seconds. That fits the rule which turns a crowd of threads away, but the record has no reason. |

A rolling restart under load had [not ended in its time](benchmark-runs.md#020-as-a-whole) on 6edebf71. On 9f00c884 it ended after 105 s, with a longest wait of 2.3 s and all 65,175 commits right in the replay.

A first `.ci/run` of d4e1351d was stopped, since other builds starved it: of the tests that had ended, 213 passed and 18 failed or timed out. All of them passed on e9d2beb6 and 9f00c884.

## A holder that is busy in an outage

In the round with Ceph the whole cluster was killed under a holder of the lock whose timeout was 1 s. After 1.09 s its `COMMIT` was busy: "the cluster did not serve in time (lost the connection to …)".
Nobody had got past it, and it saved nothing. That is documented, and the checker excuses it unless the reason has "lost", "changed" or "another", by which it means a lost lock. So the flag was false, as [had been guessed](funnels.md).

A user can misread those words in the same way, so they are now "the connection to … broke". Only a link's failure is worded so, and the checker's rule is unchanged.
An outage whose last reason is "the database has moved to another server" would still be flagged.

## The `SQLITE_SCHEMA` is SQLite's own

On aebd363, `ALTER TABLE copy DROP grp` once gave "no such table: copy" with the code `SQLITE_SCHEMA`. The table was indeed missing. Another client had dropped an index 18 ms before, and made one during the attempt.

If a table is missing, SQLite looks whether its schema is stale, and if so loads it and prepares once more. If the schema has changed again by its second look, it gives up with the message of the first error and
the code `SQLITE_SCHEMA` (`sqlite3LockAndPrepare`). The loading and the look are two transactions, even after a plain `BEGIN`. Without Pagefold, on a local file in WAL mode:

| trial | result |
| --- | --- |
| `DROP INDEX` on a second connection, and then `CREATE INDEX` there from a progress handler, as the first loads its schema | the same code and words on 3.40.1, 3.44.0, 3.51.3 and 3.55.0 |
| the same without the second change | `SQLITE_ERROR` on all four |
| one process repeats the statement for 3 s, while another makes and drops an index | 506 of 394,163 tries, on 3.40.1 |

So the product is unchanged. The checker allows that code nowhere, and can fail so again.

## Switches that are off by default

`idle-lock`, `--exact`, a fixed `--relays` and the commands' flags that waive a safeguard had no reason beside them, and now have. Five switches had no entry here. None was chosen by measuring:

| switch | why it is off |
| --- | --- |
| a cluster's `secret` | Only the operator can give every machine the same one. |
| `sql --no-transaction` | A failure would leave the file half applied. |
| `token --no-create` | SQLite's programs expect an open to create a database. |
| `PAGEFOLD_STOP_WITH_PARENT` | A real server must outlive whoever started it. |
| the feature `rusqlite` | The extension does not need that crate. |
