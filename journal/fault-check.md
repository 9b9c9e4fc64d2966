# The fault check: what it is built on, and what it found

[crates/audit/README.md](../crates/audit/README.md) says how to run it and what each checker answers for.
The [last part](#the-wider-check) says what the check first missed, and how it was widened. All figures are from 2027-01-04, on 8 cores of a 32-core machine whose load average was 35 to 80.

## The problem

The seven promises have to be checked from outside, without trusting the reasoning of the code that keeps them.
adya checks strict serializability, but says nothing of a failed transaction's reads, of the past, or of ranges.

## Decisions

**Two judges.** Lists only grow, so the last reading of a list is its whole history, and any read can be placed
at a run of versions. That covers aborted reads, snapshots and absent rows, but believes the version pragmas.
adya believes nothing but the lists and real time.

**One loopback interface, not a namespace for each node.** `cluster up` starts all nodes on one address. A preloaded
shim makes each process its own group, which nftables can match, and gives it its own wall clock. Go reads the
clock without the C library, so etcd's clock is never wrong.

**Bugs are planted in a copy of the source.** A switch in the shipped code could be left on.

## Results

With lists alone, the last check found no violation in **663 faults and 9,997,742 transactions** on fa97f71.
[audit.md](audit.md#the-last-check) has those rounds, and the ones that failed before them.

The rounds on this page came earlier, from fe68225 on. The seven below saw no violation in 617 faults and 5,185,348
transactions, but **the counts of faults here are too high.** They include full disks that injected nothing, and each round's
partitions after the first leaked on busy connections. Bugs that they missed were found later.

| seed | commit | packs | client processes | faults | transactions | acknowledged writes |
| --- | --- | --- | --- | --- | --- | --- |
| 9 | 11bae2a | Ceph | 12 | 67 | 969,423 | 233,920 |
| 12 | 11bae2a | a folder | 12 | 112 | 739,412 | 169,812 |
| 15 | 11bae2a | a folder | 20 | 118 | 852,868 | 135,202 |
| 16 | 7e15ff0 | Ceph | 12 | 57 | 947,409 | 236,744 |
| 17 | 7e15ff0 | a folder | 12 | 115 | 701,462 | 164,552 |
| 18 | 7e15ff0 | a folder | 12 | 118 | 597,256 | 142,293 |
| 19 | e777868 | Ceph | 12 | 30 | 377,518 | 95,291 |

Most transactions only read. In the first six rounds, 243,379 had their reads checked though they were refused or
abandoned; 185,268 opened a time and 10,629 a version; 17,488 were refused as expired; 75 outlasted the window;
85 were large commits; 35 were killed while committing; and 55 were told that their outcome was unknown, each in an
outage or after a 2 s timeout of its own choosing.

![Seed 9, with Ceph](fault-check.svg)

The longest time for which any one database acknowledged no write, in those six rounds, with one fault at a time.
The load is the check's own, about 400 writes a second, and not `peak`.

| fault | times | longest stall | aim |
| --- | --- | --- | --- |
| etcd's leader is killed | 3 | 0.56 s | 1 s |
| etcd's leader is paused, cut off, kept down or loses its disk | 28 | 0.80 s | |
| anything happens to one etcd follower | 40 | 0.67 s | none |
| anything happens to one OSD | 8 | 0.21 s | none |
| an owner is killed, kept down or loses its disk | 16 | 2.96 s | 4 s |
| an owner is paused | 5 | 2.95 s | 4 s |
| an owner is cut off, in any of five ways | 27 | 3.67 s | 4 s |
| an owner gets SIGTERM | 7 | 0.42 s | |
| everything is killed, and started again | 5 | 18.2 s with Ceph | |

Faults that touch no commit, such as a wrong clock on a client, show gaps of up to 0.15 s on this machine.

## What it found

| seed | finding | now |
| --- | --- | --- |
| 9, 12 | **Promise 4 was broken.** An owner's clock was ahead for longer than the window (40 s against 20 s). Collection believed it, and for 100 s after the clock was right again the present was refused as expired. | Fixed in fe68225. Both seeds pass. |
| 4 | An OSD whose clock had been set forward and back stayed down after a 12 s partition, for over 180 s. | Fixed in 96250d5: the supervisor restarts it. Seed not run again. |
| 5 | Such an OSD stopped reporting, so `status` stayed red for over 180 s. | Fixed in 68307d3, likewise. Seed not run again. |
| 10 | When etcd's leader is cut off within seconds of another member's partition or pause, writes stop for the whole cut: 3.9 s and 5.4 s. | The check's partitions leaked on busy connections, in every round before 5320661. See [stalls.md](stalls.md). |
| 7 | While the one gateway was cut off, a database whose owner lacked its pages took no write for 11 s. | A server now turns to another gateway. |
| 7 | A busy error said "changed the schema first" 21 times, on databases whose schema never changes. | Page 1 also stands for changes too old to tell apart. The error now says "the database". |
| 12, 15, 17, 18 | After etcd's majority has been down, writes resume 4 to 5 s after the restart is allowed. | A cost, not a violation. |

The baseline, 5701ed7, kept every promise in 99 faults and 848,701 transactions.

## Planted bugs

| case in `scripts/broken-builds` | caught by |
| --- | --- |
| only written pages are validated | serializable, adya, durable, errors |
| moved children of interior pages are not checked | errors (SQLite finds the b-tree damaged), adya, durable, all or nothing |
| `at=T` leaves out the commit at T | exact history |
| a lost answer is resolved as "not saved" | serializable, adya, durable |
| a failed write to the log is acknowledged | durable, adya, one version |
| an owner reads without its lease | one version, adya |
| a replica starts with any disk | no stale votes, no forks, durable, one version, adya |

## Where the check itself was wrong

- **The missing lease went unnoticed at first.** Clients left a paused or cut-off owner before it could serve a stale
  read. `SplitBrain` now leaves some clients with nobody else to ask, and a third of the clients only read.
- An eighth planted bug, a deposed owner that takes a failed guard for success, was caught neither before nor
  after that. My guess is that such an owner has always stopped by then. It was dropped for the failed write above.
- `no_stale_votes` raised 59 false alarms on the baseline, all for transactions that only slept and so read no version.
  It now skips those. The same record then passed.
- A stall was charged to the fault before it as well, which showed 8 s for a lost follower.
- I first blamed the stuck OSD on the partition alone. Both cases followed a step of that OSD's clock.
- One round of seed 5 was lost to a full disk on the machine itself, and was run again.

## Not done

At the time; [audit.md](audit.md) and [stalls.md](stalls.md) have what came later. Power loss,
separate machines, stalls at `peak` load, and whether other databases notice a fault. Only one round
(seed 11, before the last fix: 68 faults, no violation) had two etcd groups. No client leaves a cursor open across a
commit, so the gap that [docs/promises.md](../docs/promises.md) admits there is not exercised.

## A second look, by someone who wrote none of it

Two more rounds of 300 s ran side by side on e777868, with default settings and seeds that had not been used. Each ran
once. All ten verdicts were "kept" in both.

| seed | packs | faults | transactions | acknowledged writes | snapshots by time | unknown outcomes |
| --- | --- | --- | --- | --- | --- | --- |
| 90417 | Ceph | 58 | 927,198 | 255,212 | 35,415 | 0 |
| 58231 | a folder | 74 | 831,778 | 239,993 | 22,893 | 10 |

All ten unknown outcomes went to clients that had chosen a 2 s timeout. Two stalls were longer than their aim of 4 s:
4.02 s for an owner that was cut off, and 7.82 s for one whose answers were lost for 5.6 s. Pausing every OSD for 3.1 s
stalled one database for 4.20 s. The load on the machine was about 55 on 32 cores when the build began.

A reading of the log writer, the owner, validation and the client's cache found no interleaving that breaks a promise.
Leaf division had no test of its own. It got seven, of which a
divider that was off by one row failed four. They went with leaf division itself, in 49887cd.

Tests that had been changed were compared with what they replaced:

| change | as strict? |
| --- | --- |
| 02878c6, a snapshot may move under a cursor | Slightly weaker: any move forward passed, counted or not. 7d8c930 replaced it. |
| 7d8c930, a connection is held to the version that it committed | Stricter on which rows are seen. Weaker in that any read beside a cursor may end busy, after a commit or not. The cursor's own rows have never been compared. |
| a0513b2, a read that was cut short is a subset | Weaker: a repeated or skipped row passed. 96cfbbd refuses a repeated one. A skipped one can't be seen in sorted rows, so the replay now compares with the first rows of the right answer. |
| 09df40c, a jump of the clock | It only adds a case, but does not bring back the one that fe68225 changed: small commits and no second clock. That case fails today, at its last assertion alone. The versions expire, but their space is not collected, probably because they are under the share of waste that collection waits for. |
| 5a806f1, a full disk under a cluster's log | It fails when the fix is taken out. `pagefold serve` shares that fix, and no longer has a test of it. |
| dd2f1a8, exclusive locking | Stricter. It leaves out the stale read from SQLite's own cache, which the promises admit. |
| 34b7eb4, waiting for a stop | Stricter. `Cluster::signal` in the failover tests and `Rig::signal` in the rejoin tests still don't wait, so `status_names_a_server_that_does_not_answer` can fail by chance. |

One more round followed the last changes to the scheduler: seed 3141, 300 s, with Ceph and the default settings. It kept every
promise through 54 faults and 1,042,860 transactions, 311,525 of them acknowledged writes.

## The wider check

### The lesson

This check passed ten million transactions on code that lost data in five ways. An outside check of 918622f found them
with scripts of thirty lines. Validation and replication, where we had expected the danger, held. What failed were the
edges, and the check had been built to stay away from them:

| the check | so it could not see |
| --- | --- |
| kept lists in plain tables, because their reads can be judged without a model | that R-tree, FTS5 and the loader of statistics run statements of their own, and swallow their errors |
| had one client, written by somebody who had read the documents | that drivers don't roll back, and ignore what `reset` returns |
| had outages that were mostly shorter than the timeout | what happens after a read has failed |
| emptied disks and made them old | a disk that has data and cannot run |

A count of transactions says how long a check ran, and nothing of where it went. Each choice that makes a checker simple also
takes something out of the workload, and whoever wrote the documents will write a client that obeys them. So **draw the clients
from what users do, take the judge from outside, and count the rare events themselves.** The report now counts I/O errors inside
transactions, repeated commits and ignored errors. A round in which those are zero has not tested them.

### Decisions

**Plain SQLite is the judge.** The options were weighed on paper, and only the last was built.

| option | why not |
| --- | --- |
| invariants, such as balances that add up | They miss any wrong read that breaks none, and each new statement needs its own. |
| a marker row in each transaction, to learn its place | A statement outside a transaction can't carry one, and the marker's table would make every writer conflict. |
| replay up to the first difference | One known bug would hide all others. |
| **replay by the version pragma, between copies of versions** | Chosen. The copies check the pragma, tell which unknown outcomes were saved, and let the replay resume after a difference. |

The lists stay, since they believe nothing that Pagefold says and cover the past.

**Calls are recorded, and transactions are worked out afterwards.** A client that never rolls back, or whose transaction
SQLite ended unasked, does not know where its transactions begin. So the record has each call with the state that it left, and
`sql/attempt.rs` groups them by what the application could know. The record also has the errors that the client dropped.

**A module's own tables are not compared.** When a full-text index flushes depends on statements that failed, so its layout may
rightly differ. Its rows, its ranks and its own integrity check must agree.

**An attempt that does not commit is held to its snapshot exactly, but for a higher id.** A rowid allocation may give it one that counts on
commits still to come. The replay then runs that insert with the id written out, so all that follows from it must still agree.
The same serves for loose ids, in commits too. A lower id, or a higher one in an exact commit, is a violation as before.

### It finds the known bugs

All on 918622f, with packs in a folder.

| bug | round | reported as |
| --- | --- | --- |
| writes succeed after a lost `COMMIT` | 15 s, no faults | no silent loss, 118 times |
| `RETURNING` or a blob loses its write | the same | no silent loss, 14 times |
| R-tree swallows an error, and half a transaction is saved | 100 s of short outages, SQLite 3.55 | serial replay, no silent loss, fresh snapshots; twice |
| the loader of statistics does, and a write that was never committed is saved | the same | serial replay and no silent loss; once |
| FTS5 saves totals that it failed to read | the same on SQLite 3.40 | sound files, serial replay, honest errors; once |
| one damaged etcd disk keeps the cluster down | the first fault of seed 2 with `--only DamagedInCrash` on etcd | recovers |

The three outage bugs need one certain read to fail. A round of 45 s with 12 SQL processes had 123 I/O errors inside transactions, and showed
none of them. The rounds above had 24 processes and about 400. So the short round in the tests is not enough for these: the long run is, and
so are the tests that fail each request in turn. The FTS5 bug showed only on 3.40, which is why `scripts/fault-check` uses both releases.
The damaged OSD of the outside check was not tried on 918622f.

### What it found next

These came after the first fixes of those bugs, or were old and unknown. [failed-operations.md](failed-operations.md) has the cures.

| finding | now |
| --- | --- |
| After a lost `COMMIT`, a statement with `RETURNING` rolled back with a plain busy error. Its retry was saved alone. | fixed in bfdb13f |
| If the lost transaction had changed the schema, the next statement rolled it back with no error. | fixed in bfdb13f |
| One flipped bit in one etcd member's store was served as data, and folded into the packs. A script showed this, not a round. | fixed in c9bf902 |
| In an outage, FTS5's flush as a `RETURNING` statement is reset rolls the transaction back unheard, and the rest is saved. SQLite 3.40. | fixed |
| In an outage, a full-text flush at `COMMIT` rolls back with `SQLITE_BUSY_SNAPSHOT`, so Python's second `commit()` would succeed. | fixed |
| After a lost `COMMIT`, a query of a virtual table rolls back with that code too, and the statement after it fails as well. | fixed |
| In an outage, `PRAGMA integrity_check` calls a sound database damaged, and gives no error. | fixed |

Each round below ran once, in a debug build on a crowded machine, on SQLite 3.55 and 3.40 in turn. Only seed 31 had Ceph.

| commit | seeds | faults | transactions on lists | attempts in SQL | violations |
| --- | --- | --- | --- | --- | --- |
| b9e82ed | 31, 32 | 61 | 829,227 | 251,631 | 82, all of the second and third open findings |
| c9bf902 | 33, 34 | 55 | 291,687 | 85,139 | 42, likewise |
| 173a931 | 35, 36 | 42 | 138,609 | 46,445 | 617 |

173a931 is the first commit that validates by rows. There 149 acknowledged commits on lists had lost an append. Some of the replay's
objections there were only to ids in attempts that did not commit, which it now allows for.

With those fixed, and with two more databases for ids, short rounds found these. Each now has a test of its own.

| finding | cure |
| --- | --- |
| A transaction undid an insert whose id counted on others, changed nothing else, and committed without being validated. | That commit is busy. |
| The same, where the id had been right, but the snapshot then moved to a version without the highest row. | That one too. |
| A snapshot moved to a version in which others had taken an id that the transaction had been given. The replay without faults found it too. | It loses instead. |
| `PRAGMA integrity_check` said "ok" and had ended its transaction, so that the rest was saved statement by statement. | See [failed-operations.md](failed-operations.md). |
| With no fault, FTS5's writes during a reset were taken for a sign that the trace callback had gone, and SQLite 3.40 rolled back. | The statement that is being reset counts as heard. |

A round of 55 s with SQL clients now runs with the other tests.

### Where the wider check was wrong

- It read the clock before it asked for the version. On a new connection that pragma fetches the newest version, so once a version
  seemed to have been known before it existed.
- It expected `PRAGMA integrity_check` to say "ok" of any sound file. SQLite 3.55 says "checksum mismatch" of an FTS5 table that another
  connection has changed, on a local file too. That pragma now runs only where no client changes such a table; every copy still gets it.
- It took `SQLITE_ERROR` from `sqlite3_blob_open` for an undocumented error. SQLite drops the code there when it cannot load the schema.
  Seed 9203 later showed that it can drop the words too, and say "SQL logic error". That is now allowed of a blob, in an outage alone.
- It let a transaction whose `COMMIT` had lost be rolled back silently, as long as later writes were saved. But Python's `commit()` then
  finds no transaction and succeeds. A count of the ways in which transactions had ended showed this, and it is now a violation.
- It took a new connection's empty commit for the maker of a version, if an outage had kept it from naming any before. An independent check found the checker as strict
  without that. A call that uses data and names no version is a violation by itself, and so is a version that changes rows and has no maker.

## After validation by rows

Ten rounds with Ceph, on three late commits, had 168 faults and a million attempts in SQL. They lost nothing and gave no wrong answer, but one
failed. On 52cdf8d and SQLite 3.40, `pagefold-audit run --seed 9202 --seconds 270 --force-rows` had one `REPLACE` into an R-tree fail with
`SQLITE_SCHEMA` and "no such table", while its database was moving. That error is neither true nor documented. It takes a module that is
connected while SQLite's schema is stale, and a failed read makes it stale, by changing the cookie.
[failed-operations.md](failed-operations.md#the-cookie-and-a-statement-that-is-being-prepared) has the two ways in which that went wrong.

On 3.40, a module's failed flush could also roll a transaction back with a busy code, if the application had its own trace callback or an open
cursor. `failed_requests` excused that, and the excuse was widened twice (e8e9a42, 5b9ad57) to keep the test green. That was wrong: a known violation
belongs in a test that is expected to fail. The excuse has gone, and [the flush is cured](failed-operations.md#a-module-that-reads-as-a-statement-ends).

The checker of ids used to skip every commit of unknown outcome, which are the ones that faults make. With loose ids the replay accepts any
id that is free, so such a commit could have reused the id of a deleted row unnoticed. The version before each of them is now copied too, and
the difference says which ids it took. `a_commit_of_unknown_outcome_shares_its_id_with_no_other` has two such records.
