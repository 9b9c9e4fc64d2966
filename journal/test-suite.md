# Running the tests side by side

**The problem.** `cargo test` runs the 50 test programs one after another, which took 24 minutes on 32 cores. Each program started all its tests at
once, however heavy, and then waited for its slowest. Each also called `cargo build`. There was no quick command, and fourteen tests passed in silence
on a machine that could not run them.

## The choice

We measured each test's time and processor time. They add up to about 6,100 s and 5,500 s, but in different tests. One with Ceph keeps one to three cores
busy for a minute or two, and one of `failed_requests` two or three. Those of `sqlite`, `writers` and `servers` mostly wait, and use a tenth of a core.

| option | why not |
| --- | --- |
| several `cargo test` at once | nothing would keep all the heavy programs from starting together |
| one program with all the tests | the same, and every change would link it all |
| **cargo-nextest** | chosen: one queue for all tests, with weights, priorities and timeouts. Installing it takes three minutes, beside the build |

Heavy tests take several slots and start first, and the light ones fill the gaps. Nothing is retried. Everything is compiled before the first test, since
a compiler would take every core from clusters whose timeouts are a second. Lints, the previous release and the drivers are built at the same time as the tests.

A process for each test broke two assumptions. Every process began its search for ports at the same place, and so would get those of a test that had just
ended; it now begins at random. And `machines` made its addresses from its process's id and a counter, which could collide between processes.

A test can't tell Rust's runners that it was skipped. A filter in `scripts/test` would give the right count in nextest's summary, but would need a second list of
which test needs what, and that would go stale. So a test says so itself, and the script lists those at its end.

## Measured

All on 32 cores that other work kept busy. We have no figure from an idle machine.

| | load average | time |
| --- | --- | --- |
| all 745 tests, with a first guess at the weights | 55 to 85 | 7.6 minutes |
| `scripts/test` in a new clone, with nextest to install; all 746 passed | 50 to 115 | 17.2 minutes: 5.4 to build, 11.1 for the tests, 0.8 for the replay on the system's SQLite |
| `scripts/test quick`, three runs | 80 to 170 | 21, 39 and 111 s for the tests |

The run in the new clone used 170 minutes of processor time, so it got ten of the cores on average.

## Tests that failed now and then

| test | cause | cure |
| --- | --- | --- |
| `half_connected_and_flapping_machines…` | a founder of etcd that came late behind a broken link could never join | [in the supervisor](leaders.md#every-step-that-needs-one-particular-peer) |
| `large_commits_leave_few_holes…` | it begins two writers so that the owner expects more. If the owner's timer fell between them, the first one's lease of 0 s ran out, and no overlap was seen. The next writer was then shown an exact file, and lost | in the scheduler: a writer whose lease has run out counts until it ends, as it may yet commit |
| `failed_requests`, under `cargo test` with 32 threads | 31 tests in four ways each claimed two runs of ports, and there are 200 | a server and its proxy share one |
| `a_group_waits_if_a_damaged_disk_proves_writes…` | a member that was killed as it wrote its store [proved no commits](bugs/torn-store-proves-nothing.md) | in the supervisor |
| the trials of `failed_requests`, on a busy disk | the lone server's writes [piled up for good](bugs/slow-disk-wedges-lone-server.md) | in the embedded store |
| `careless_clients_of_rich_schemas…` | an attempt that rolled back read in `sqlite_sequence` that its trigger had been given a higher id, [as promise 2 allows](../design/rows.md#exact-ids). The replay knew that only of a direct insert | in the replay, only for an attempt that does not commit and whose own trigger has taken an id |
| `servers/restart_in_outage_stops_creation` | it killed [the only witness](bugs/last-witness-restarts-in-outage.md) | in the test, and an open bug |

The second failed once in 24 runs when twelve shared one core, which is a cheap way to starve a test without a busy machine: `taskset -c 0`. With a pause of 1.5 s between the
two beginnings it failed at the same page. Eight other tests begin in the same way.

### Ports and bounds on time

A review listed three more risks. This is what is left of them.

| risk | what we found |
| --- | --- |
| a port is taken after it was found free | Scripts of known bugs have a network each, but asked the kernel for several ports before they used any. Six such ports had a duplicate 52 times in 50,000. The libraries that start etcd so now give no port twice. `Ports::claim` stays below the kernel's own range, so only a program that names a port can take one. One test in `rejoin/etcd.rs` still uses a port of the kernel's, and has not been seen to fail. |
| an upper bound on elapsed time | Of the four in Rust, one is in virtual time, and two end a wait for a condition after 30 and 120 s. The last tells no wait from one of 8 s. Eight scripts of fixed bugs have bounds of 2.5 to 15 s, since the bug is a stall. None was changed. |
| timeouts of a second that assume a free core | Those are the product's own, so only the weights in `.config/nextest.toml` protect them. Nothing was changed. |

### Why etcd's conformance test may start over

Its three members have the product's election timeout of 300 ms. If the leader or both followers stand still for that long, there is an election, and a write that was under way rightly has no known outcome.
We ran the five checks in a loop for a minute, with etcd's log at `info`:

| beside other work, and | groups | later elections | checks that started over |
| --- | --- | --- | --- |
| two loops on one core | 80 | 2 | 1, with "the leader changed", in the check that writes 8 MiB |
| with 1.5 GB being written and synced on the same disk, again and again | 110 | 1, after a heartbeat came 215 ms late and the followers fell silent | 0 |
| the same, with the members' folders in memory | 240 | 0 | 0 |

So a starved processor or a stalled disk is enough, and no timeout was false. Only a longer election timeout would prevent it, and every failover would pay for that. The test therefore stays as it is: it starts
over up to three times on the four messages that an election gives, and fails at once on a wrong answer.

## Not explained

In the slowest quick run, `rows_under_locks_and_rowid_allocations_match_a_serial_run` failed in the round of seed 100, and its message was not kept. That is why failures are
now repeated at the end of a run. Some 700 more rounds of that seed, some with the server or the clients paused, found nothing. Delaying `fsync` by up to 15 s does make rounds
fail, with `SQLITE_IOERR_LOCK`, but all that are running at once, and here the two beside it passed. Its threads are not seeded, so it may be one of the rare failures that
[replay-of-rows.md](replay-of-rows.md) lists.

## From 32 minutes to under 15

On 23cab19 a run in a new clone took 32 minutes: 262 s for packages and the first build, 195 s for building again, 1,007 s for the tests, and some seven minutes for five steps after them.
Each test's time and processor time were taken again, by running it under `time`. All 1,828 then in the suite used 10,600 s of processor time, which is 5.5 minutes of 32 cores. So the time
went on waiting, and on doing things in turn.

| change | what it ends |
| --- | --- |
| The programs and the tests are built side by side, in two folders. | The server was compiled three times in a row, with different features. One folder for both was rejected: the programs under test would have the features of test dependencies. |
| The replay on the system's SQLite is a test target of its own, and `scripts/test-program` always selects the whole workspace. | `cargo rustc -p` and `cargo test -p` gave dependencies other features, and compiled everything once more. |
| Clippy, the linters, documentation tests, other SQLites and valgrind run beside the tests, at a lower priority. | They ran in turn, before or after. All are now done 300 s into the tests. |
| Only 23cab19 is built as an earlier release, and dependencies have no debug information. | |
| Expected failures run on request. | Their outcome could not fail CI. |
| `failed_requests` keeps its data in memory, and compiles its SQLite once. | Its trials took 3,265 s of processor time, and now 2,884 s. |
| There are three slots for every two cores, Ceph may have 30, and weights follow the measured use. | The 97 short cases of `failed_requests` took four slots each for little over one core. |

The changes were not timed one by one. Making those steps into nextest's own tests was considered, and dropped: under nextest Cargo sees variables that rerun build scripts.

On 3467d10f a new clone took **811 s** on a quiet machine that had Debian's packages: 233 s to build, and 566 s for 1,888 tests. Beside other work, at a load of 70 to 140, an earlier commit took 1,667 s.
The longest path is now Ceph's group, most of whose processor time goes to the `ceph` command that the rigs poll with.

| a test that failed in those runs | cause | cure |
| --- | --- | --- |
| `an_interrupted_run_names_every_database_that_it_began` | A signal to the group reached a database's process before that had left the group. | in `sql`: the child starts with those signals blocked |
| `idle_databases_cost_no_traffic_and_wake_when_asked` | It waits for 4 quiet seconds. A new scan for suspensions ran every 3 s, and the counter also took two new records of the server's own, `run/` and `witnessed`, for databases' keys. | The scan stops while a lease is idle. The counter leaves out those two, as it does `member/`; neither grows with the databases. |
| `requests_that_wait_for_a_lock_are_charged…` | The test was wrong: its last request came from the lock's holder, who need not wait. | It comes from a writer that must. |
| `only_the_operator_hears_a_stores_error…` | A lone server waited 5 s for a witness that it can't have. | in the server |

[guard-suspicions.md](guard-suspicions.md) has the test of the guard.

`scripts/count-core` crashed because it named a module that had gone. CI now runs it.

## From 27 minutes towards 15

On aebd363 a new clone took 27 minutes: four builds, then nextest, whose 37,100 slot-seconds filled its 48 slots for 805 s, and only then 437 scripts of bugs, 16 at a time, for about 470 s.
The machine had a load of 50 to 180 throughout this work. So the figures below are processor seconds, counted for a test and all its descendants by `perf stat`, and **the gains are computed from those, not timed.**

| change | what it gains by itself, on 32 idle cores |
| --- | --- |
| The scripts are tests of nextest, and run beside the others in 16 slots of their own. | About 470 s. 422 of them took 6,638 s on the loaded machine, but only 1,544 s of processor time: three or four cores for as long as the other tests last. |
| One earlier release is built instead of two, and the tests don't wait for it. | About 50 s: our own crates take 956 s of processor time in one build of the programs, and its dependencies come on top. |
| Clippy and the linters run beside the builds, and not beside the tests. | Little time. They take cores that the builds leave idle, and no longer compete with clusters. |
| The SQLite of `failed_requests` has `-O2`, and is compiled beside the builds, which takes 49 s of one core. | Not measured against the old one. SQLite is now a tenth of a trial's processor time, and the kernel a third. |
| Each of a trial's four ways is a test. | Three slots are no longer held until the slowest way has ended. One way of `fts5` takes 81 to 98 s of processor time. |

`scripts/test merge` leaves out about 180 of the 3,333 tests: Ceph and the supervisors, the long replays, three ways of each trial, and the scripts with whole machines. The rest computes to under five minutes.

### What was not done, and why

| option | why not |
| --- | --- |
| the scripts in the same 48 slots as the other tests | Built first (c7d13e35). A slot stands for two thirds of a core, and a script uses a fifth, so they would add some 130 s in which cores are idle. |
| `opt-level = 3` for `format`, `bytecode`, `validator` and SQLite | We had guessed that the replays spend their time there. The profile of `interleaved_rows` is flat: the kernel 19%, SQLite 13%, libc 10%, `format` 6%, `bytecode` 4%. The 24 replays take about 1,300 s of processor time, so a third off that quarter is 3 s of the run. Compiling those crates so, twice, would cost more. It was not built. |
| a test for each range of seeds | The longest replay takes 129 s of processor time on three threads, and starts first, so it is not what the run ends by waiting for. And each replay asserts that its seeds together reach rare paths, which a smaller range may not. |
| polling Ceph over one connection | The section above blames the rigs, wrongly. It is the supervisors that poll, through a short Python program (32% of one test of `racks`), while `ceph` itself takes 22%. These tests last as long as Ceph takes to settle. A lasting session would change how the guard of the OSDs learns that a map is fresh, which is too much risk for a test's sake. |
| one build for the programs and the tests | It would save about 50 s. The programs under test would then have tokio's `test-util`, with its clock that can be paused, and so differ from the shipped ones. That and Unicode tables in `regex-syntax` are the only features that differ. |

### One library for the scripts

Nineteen copies of `lib.py` had 4,596 lines. `serve` had seven signatures, and `must`, `need`, `put`, `run` and `spawn` each meant several things. One set of names would have meant rewriting 450 scripts, each of which
is evidence of a bug. So `tests/rig` has each piece of logic once, and thin modules keep the signatures of each kind of scene. A thread's error still ends only those scripts that it ended before.
Three libraries for a wrong date became one. The harness, and no longer each library, takes `PAGEFOLD_*` out of a script's environment.

`cells/retirement_fills_successor` could not set its scene in any run while the disk was over 80% full, with the old library and programs too. It passed 18 times on an emptier disk, and once on a tmpfs. We first blamed a race with the start of etcd, but a
pause there changed nothing. It needs a new database in the cell on that disk, and the likely cause is that a nearly full cell gets none.

### Benchmarks that were deleted

aebd363 still has `scripts/compare-postgres`, `tls-cost`, `audit-costs` and `bench-creation`, and the experiments `large`, `neighbours`, `recovery` and `servers`. Other entries quote their figures.

### Measured

In a new clone on 32 cores, with Debian's packages installed, `.ci/run` took 17 min 20 s on e433c345. **That misses 15.** The builds took 283 s, the 456 scripts 601 s, and beside them the 2,953 other tests 745 s.
A release build at the lowest priority ran beside its last four minutes. The cores were busy, with a load of over 100, for the first half of the tests, so the rest must come from less work and not from more slots.
The run before it, on 06eccb2b, failed nine tests: [two for the new rule on failed transactions](failed-stays-failed.md#found-by-the-whole-suite), and seven scripts that had lost their earlier build in the move.
`scripts/test merge` has not been timed.

## A suite that starved itself

Four whole runs in a row each failed one to three different tests. Alone on 32 cores the suite reached a load of 150.

### Who takes the processor

These are processor seconds of a test and all its descendants, by `perf stat`. They were taken at a load of 60 to 120 from other work, twelve slots at a time, so the elapsed times are too long for an idle machine.

| tests | processor | elapsed | cores for each test |
| --- | --- | --- | --- |
| 643 scripts | 2,200 s | 9,600 s | 0.2 |
| 24 replays | 1,440 s | 960 s | 1.5 |
| 2 fault checks | 290 s | 170 s | 1.7 |
| 56 trials of `failed_requests`, estimated from one | 4,700 s | 5,000 s | 0.9 |
| 53 with Ceph or whole machines, estimated from eight | 6,000 s | 3,000 s | 2 to 3 |
| the other 3,045 | 4,800 s | 14,200 s | 0.3 |

That is ten minutes of 32 cores, so the run was not short of processor time. It was spent in the wrong order. The 48 slots assumed two thirds of a core each, but the replays, Ceph and the trials came first, and need about a core for each slot.
Beside them ran 16 scripts, five other checks and the build of the previous release. One trial that takes 94 s took 303 s, and the longest, which takes 268 s, took 607 s of the 900 at which a test is ended.
The other checks had `nice`, and so were starved most, though they start servers too. The disk was a small part: in three hours with three whole runs, some task waited for it for 309 s, and for a core for 4,596 s.

| change | what it gains |
| --- | --- |
| Each test and each other check runs in a session of its own, which Linux gives an equal share. | On two cores beside twelve busy loops, a script took 5.1 and 2.8 s in their session, and 1.6 and 1.3 s in its own. |
| The replays and trials have a queue of their own, with a slot for every four cores. | They take 8 cores for about 900 s, and not 40 at the start. |
| The other queue has a slot for each core, and Ceph may have 16 and not 30. | Ceph takes about 10 cores, and not 20. |
| The previous release is built before the tests, and four of the five other checks run in turn. | Some ten cores less in the first minutes. |

The peak then computes to 32 cores, and the run to 23 minutes. **Only the first gain was timed, and the whole run was not.**

| option | why not |
| --- | --- |
| `nice` for the tests that compute | They have servers with timeouts too, and a limit of 900 s. |
| a group of nextest for them, in the one queue | They would still hold a quarter of the slots that are sized for tests which wait. A queue says the same more plainly. |
| the scripts' folders in memory | The disk was not the trouble, and every script's timing would have changed. |
| less work in the trials | We had guessed that their thousands of databases make the server ever slower. Over 70 s of one, its use of the processor stayed flat. |

### What the failures were

Comparing each test's time across five runs found more than waiting for failures did. A test that takes 6 s or 310 s has a cause.

| test | cause | cure |
| --- | --- | --- |
| `clocks/count_begun_ahead_leaps_with_date`: 87 s or 145 s, and once failed | [Servers kept a wrong date](bugs/corrected-dates-stay-wrong.md). | in the server |
| `a_busy_database_fails_over_and_is_read_whole…` | [A cold server took the database](bugs/cold-server-takes-database-from-standby.md). Repeats found nothing, and freezing the process at random did. | in the server |
| `both_groups_go_on_without_a_machine…`: 6 s or 310 s | It made 200 clients, and each that knew only a follower looked for the leader for 1.5 s. | one client |
| `an_etcd_whose_file_has_reached_the_quota…`: 10 s, and once 96 s of its 120 | By our reading it had to fill etcd faster than that compacts, with a Python process for each put. | one process; 4 to 12 s in eight runs |
| `later_batches_do_not_lock_their_table` | It repeated a busy batch once, which could be busy too. | It needs no repeat. Its bug has since been fixed. |
| `regions/follow_ends_in_stall_and_stops_source` | Its pauses and its waits for four processes added up. | Each stall goes by the clock. **It still has only about a second to spare**, since a stall of 10 s rightly stops a source. |
| `cells/retirement_fills_successor` | A cell on a nearly full disk gets no new database. | Both cells have disks of their own. Other tests with several cells may still need a tenth of the disk free. |
| three scripts with a proxy before etcd | On an idle machine the server dialled before etcd listened, and the proxy ended the script. | They wait for etcd. |
| `merges_match_a_serial_run_under_locks…`, in round 803 | The replay fetched again from a cursor whose first step had been interrupted. rusqlite then gives no row, and the judge's cursor gave one. | It fetches no more from such a cursor. |
| seven other scripts of open bugs, found by reading all | Each had a pause of 0.05 to 25 s stand for an event, or too few tries. | They wait for the event. Each still shows its bug, and its control does not. |
| `a_sound_member_is_not_erased_for_failing_to_start`: 9 s, and once 132 s of its 240 | Probably the supervisor's wait of 120 s for a straggler. | none |

In those measurements all 643 scripts passed, and the 3,046 other tests that could run there. The replays remain the likeliest to fail: their threads are not seeded, and two of those four runs took a path that the model lacked.

The first whole run with these queues, in a new clone of 4de34a61, passed in 22 minutes. Other builds shared the machine for part of that time.

The second, of a2b2764e, failed in one script of an open bug. `replicas/late_mounted_disks_are_erased_in_turn` waited 60 s in vain for its set-up, the first boot of three reinstalled voters. It keeps no log, and **the cause was not found.**
The supervisor allows etcd 120 s to start, so the boot may only have been slow. The script is unchanged, but `races.txt` now lists it, so a run in which it misses its bug passes. Take it off that list once the cause is known.
