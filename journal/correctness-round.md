# Fixing the bugs of 5645dc8: what was checked

Each fix has its entry under [bugs](bugs). This has the checks, and what they say about the way of working.

## Independent tests

Three tests of 5645dc8, of about 50 minutes each, gave 40 new scripts. One recorded 170,101 commits through 521 faults, with TLS, tokens and wrong clocks. Of the promises, 36 held, 16 held in part, 18 were violated and 61 were not checked.

The fixes then went to new tests, of 15 to 35 minutes each. **Most batches had brought new bugs, and several of those lost data.**

| fixes of | finds | what became of them |
| --- | --- | --- |
| the packages | 22, of which 16 new | The walk that rewound whatever a function could reach was replaced. So was a guard that read the parent's shell script. |
| the packages again | 9, of which 3 new | Open. Each rule for what a repeat may have used up has had gaps. Running under the lock unless a function is proved pure is left to try. |
| `migrate`, `blame` and forks | 12, of which 11 new | 11 fixed. |
| the commit path | 5, of which 2 new | The corrupt index is fixed. 143 random loads with 75,000 commits matched their replays. |
| the extension | 4, of which 2 new | One narrowed. One run on SQLite 3.50.2 may have hung, and was not repeated. |
| replicas | 8, all new | Two fixed, and one narrowed. Once, Ceph's monitors had no quorum 170 s after a retirement and a power cut. |
| regions and backups | 12 | Open. |

No independent test has seen the changes to purges and retirements, the second changes to `migrate`, `blame`, forks and late disks, or the export's mode.

## Tests that are weaker, or were never seen to fail

- `clients/python/inputs.py` asks for a busy error in two cases where it first asked for a right repeat.
- Not seen to fail: the tests of purges and retirements, of the room for a move, of the owner's check of a page's content, of the journal's spill, of a sequence that is added by hand, of Ceph's guard, of `journal_mode=OFF`,
  of `schema_version` and of members that get new URLs. The reproductions of most did fail.
- Changed with no second reader: the step that attaches and detaches, in the tests of `migrate`.
- One test of the disk cache still needs 2 GiB free.

## Runs of the suite

| beside | result |
| --- | --- |
| eight builds, at a load of over 200 | 10 of 2,303 failed: three for the full disk, six by timeouts or I/O errors, and one since two fixes together kept a writer from reading a source in doubt. |
| the same | Stopped after 41 tests, of which three had failed. One showed that the replay expects a snapshot of an attempt that has only set a savepoint. |
| less work, without the 35 heaviest | Two of 2,294 failed, both for a fix. One was [narrowed](bugs/unheard-rollback-keeps-snapshot.md), and one [undone](bugs/commit-gives-up-early-in-outage.md). |
| the reproductions | The replay with false hints failed once, at a write to a temporary table, and then crashed as it unwound. It had not printed the error. |

Our first guess for that last one, a busy error after `ROLLBACK TO`, was shown to be impossible by an independent reading. It named `SQLITE_READONLY` after a dropped hint, which the replay accepts of every other write,
and an interruption after `ROLLBACK TO`. The test now takes those two, and prints any other. We left out a check of the error's text that it also proposed. **The cause was not reproduced.**

Two reproductions did not reach their fault in the last run: those of `schema_version` and of Knex's foreign keys. Both have tests in the suite.

Of the 128 reproductions for 5645dc8, 109 pass on a debug build of 8fbd8e9a, 17 still show, and those two are unclear.

## What the fixes cost

Release builds of 5645dc8 and 8fbd8e9a took turns on an idle machine of 32 cores, with packs in a folder. Every answer was checked, and was right.

| `pagefold bench … --seconds 8 --warmup 2` | 5645dc8 | 8fbd8e9a |
| --- | --- | --- |
| `hot --processes 1`, commits a second | 398, 447, 420 | 379, 370, 444 |
| `hot --processes 200` | 9,084, 8,365, 8,952 | 8,174, 8,480, 8,616 |
| its round trips for each commit | 3.8 | 4.5 |
| `fleet --databases 40 --mb 5 --rate 4000`, transactions a second | 3,897, 3,870, 3,810 | 3,919, 3,868, 3,872 |
| its writes' p99, in ms | 16.5, 17.2, 16.1 | 17.7, 15.5, 15.9 |

The medians of `hot` are 10% and 5% lower, though the ranges overlap. The extra round trip is presumably that of `BEGIN IMMEDIATE`. No fix was measured by itself.

## The second set of fixes, after 7ca8bfcc

Three independent tests of 7ca8bfcc found 35 bugs: 18 in the tenant tools and SQL, 14 in cells and erasure, and three false errors in recorded runs. Those runs had 228,543 commits and
1,077 faults, with TLS, tokens, local files, the ORMs and Node, and showed no new loss or wrong answer. They had no wrong clocks, full disks or copied stores.

Four more tried the fixes, for 13 to 40 minutes each, and made 42 finds. About half came from the fixes, most of them from [running functions once](functions-run-once.md). Each find has a script, as fixed or as open.
Nobody tried f2cdfd81's hiding of page numbers, Ceph's read-only key, 301c8964, `export`'s access lists, or the last change to `migrate`.

An independent reader checked the changed tests. The fault check and `inputs.py` allowed more, and were tightened. Two scripts of deadlocks got longer bounds afterwards, and have had no such reading.
The reader named two promises as weaker: a repeatable function no longer gets its inputs back, and more times are refused after a step of the date. Both are known issues.

| run | outcome |
| --- | --- |
| all tests on 0fbb9323, beside builds | Stopped after 191. Thirteen of `failed_requests` had failed, since their proxy did not know the new commit message. |
| all but the heaviest, on a2dc6015 | Eight of 2,230 failed, for a first cure of `undrop`, which was replaced. One of them also showed a bug of `follow`. |
| all, on bbd2b1fd | 2,452 passed, and so did the 108 scripts of fixed bugs. |

The cost was measured as above. Every answer was right. The host was busy in the second run of cb918649, and in the third of both.

| | 5645dc8 | cb918649 |
| --- | --- | --- |
| `hot --processes 1`, commits a second | 466, 450, 317 | 421, 407, 362 |
| `hot --processes 200` | 9,740, 9,664, 8,092 | 9,212, 4,430, 7,824 |
| `fleet`, transactions a second | 3,873, 3,937, 3,886 | 3,929, 3,892, 3,889 |
| its writes' p99, in ms | 15.9, 15.1, 17.4 | 15.7, 26.8, 16.1 |

## The third set of fixes, after c7cf03f8

Three independent tests of c7cf03f8 gave 41 scripts: 11 on the packages, 20 on the operator's tools, and 10 from recorded runs. Those had 323,668 commits and 472 faults, and
34 more runs had wrong clocks. Of the promises, 67 held at least in part, 17 were violated and 47 were not checked.

Four more tried the fixes, for about half an hour each, and made 29 finds, of which a few are the same. Most came from the fixes. The worst, which gave wrong rows to threads, is fixed. [Some are open](bugs/late-finds-on-fences-and-stamps.md),
and so are [these faults](faults-left-open.md). Nobody tried the commits after 908c1b89, 2711ec49, the calls over TLS, the names of failed recoveries, etcd behind a proxy, hung cells, the caches' identity or the console.

Eight scripts that had been removed with their bugs were run again. One showed that [its fix had been lost](bugs/transaction-helper-never-wins.md).

Fourteen tests that had never been seen to fail ran with their fixes turned off, and thirteen failed: those of the room for a move, the owner's check of a page, the journal's spill, sequences by hand, metrics, the keyring,
listings, the last fold's checkpoint, two of the date's steps and two of panics. `a_commit_names_the_content_that_sqlite_had…` passed with `OtherBases` off, which is only a part of its fix.

An independent reader found 21 changed tests as strict as before, and one rightly looser. The two scripts of deadlocks have their bounds of 2.5 s again. These remain:

- `views.rs` no longer checks that a padded transaction which has only read refuses `serialize`.
- `servers/restart_in_outage_stops_creation` failed twice in six runs with its fix. Its waits were raised to 10 s, with no proof of the cause and no second reader.
- The manual's exception for files with no journal has grown from the local file to any.

The reproductions of earlier releases ran on c7cf03f8. All 36 of 23cab19 and all 58 of 9bf803e passed. Of 0f4ad6b's, 130 passed, `known_returning_row_is_lost` showed, and ten did not reach their faults.
Three of those pass with `--names-in-metrics`, and an independent test showed by other routes that the dangers of five are gone. `admin_token_destroys_held_history` is refused as too old, and the control of
`large_insert_spins_for_minutes` was too slow on the busy machine.

A run of all tests on 70f9b849 was stopped after 42, beside builds. All but the heaviest ran on cc2cc78d, and one of 2,250 failed, for a lock that 01202713 kept too long.

The cost was measured as above, and every answer was right.

| | 5645dc8 | 908c1b89 |
| --- | --- | --- |
| `hot --processes 1`, commits a second | 471, 442, 451 | 389, 355, 468 |
| `hot --processes 200` | 10,059, 8,541, 9,593 | 8,531, 8,258, 8,769 |
| `fleet`, transactions a second | 3,916, 3,915, 3,902 | 3,882, 3,934, 3,874 |
| its writes' p99, in ms | 14.5, 15.9, 16.4 | 15.6, 16.1, 16.8 |

## The fourth set of fixes, after c3eaa70e

Three independent tests of c3eaa70e found 26 bugs: 14 in the drivers, six in the operator's tools, and six with wrong clocks in recorded runs. Those had 92,794 commits and 600 faults, with TLS, tokens,
local files and rolling upgrades, and showed nothing else.

Eight more tried the fixes, for 10 to 20 minutes each, and made 46 finds. Half of them had come with a fix. Each has a script, as fixed or as open.

| fixes of | finds | new with them |
| --- | --- | --- |
| the packages | 9 | 5 |
| tokens, erasure and `migrate` | 5 | 2, one of which deleted a pack's last copy |
| the extension | 3 | 2 |
| savepoints | 7 | 3 |
| the packages and the extension again | 7 | 5 |
| regions and backups | 6 | 3 |
| clocks | 4 | 1 |
| savepoints and TypeORM again | 5 | 3 |

Each of three changes in a row to the order of TypeORM's queries brought a new loss. A patch from outside can't tell whose query it has, so we expect more there.

A last one had under ten minutes for c8fb7f6b, 6a2d9f6b, 26b4879e, 6c8c6afc and 13a2cc84 together, and found one new false error. **None has tried** 96d7e00f, or the last change to the console's CSV. Nor were S3, Ceph or a `follow` of 5645dc8 tried with these fixes.

### The recorded checks of the promises

They had not run on the third set. On c3eaa70e all three failed, for versions that no client had committed:

- [A fork's](bugs/trial-fork-has-another-version.md). That fix is undone in part, which opens a hole again.
- [A purge's](bugs/purge-keeps-integer-keys.md). That fix stays, since without it deleted keys stay for good. **So `check-features` and `check-habits` fail as they stand.** We ran a copy, which takes
  such a version only during a recorded purge, replays it as no change, and dumps it. It also declares most of its functions repeatable, and requires that the others are called once.
  An independent reader found its first form weaker in three ways, which led to this one.

`check-features` takes its old clients for those of 23cab19, which have only exact ids. Given those of 5645dc8, it reported their gaps.

### Tests

An independent reader found 30 of 34 changed tests as strict as before. Three were then tightened. The fault check's excuses are narrower than on c3eaa70e, and are those of the manual.
`views.rs` checks the refusal again, the exception for files with no journal is the local file's again, and [the raised waits](bugs/last-witness-restarts-in-outage.md) had hidden a bug.

A run of all tests on e13466ff, at a load of over 100, passed 2,493 of 2,494. `an_index_goes_on_catching_up_under_the_next_owner` was stopped after 15 minutes, in its last build. Its writers made a row
longer with each commit, so each slow build left a larger table for the next, which passed 200 MB. A row now starts small again at 4,500 bytes, as a second reader advised.
The number of a build's rounds is bounded, but not their time, and no test forces that bound.

The fault check failed two of four rounds with wrong clocks, on a debug build under that load. No answer was wrong. [One](doubtful-times.md) had a failed move and a slow start, which 39 restarts of a whole
cluster did not repeat. In the other, with seed 7, a Ceph monitor that was ten minutes ahead marked two OSDs down, and the guard kept them out until the last restart. **Neither cause is known, and neither has a script.**

### Cost

It was measured as above, and every answer was right. The host was busy in the second run of 5645dc8.

| | 5645dc8 | b0aab5db |
| --- | --- | --- |
| `hot --processes 1`, commits a second | 368, 332, 414 | 375, 389, 365 |
| `hot --processes 200` | 9,084, 7,979, 8,938 | 8,885, 8,789, 8,316 |
| `fleet`, transactions a second | 3,932, 3,890, 3,917 | 3,879, 3,903, 3,883 |
| its writes' p99, in ms | 16.5, 17.3, 16.5 | 16.4, 16.3, 16.5 |

### Runs on the last code

A run of all tests on adc1e430, in a fresh clone, failed 15 of 2,496: the trials of failed requests, and the audit of SQL. Since b0aab5db an inner `RELEASE` succeeds in a failed transaction, and their models expected an error.
They now allow that only where the transaction does not commit. An independent reader found both as strict as before. It named two places in the replay of rows that may fail for the same reason, rarely:
a savepoint that was never made, and a write to a temporary table, each after a hidden failure.
Neither showed in 150 more rounds on a release build. That run failed its last check, since no commit went as rows, which is so for a release build of c3eaa70e in that harness too. We did not find out why.

These ran on a release build of adc1e430, after which only tests and docs have changed.

| run | outcome |
| --- | --- |
| the recorded check of the promises | Every promise that it tested held: 149,447 commits and 391 faults, with three SQLites and an upgrade from 5645dc8. |
| our copies of `check-features` and `check-habits` | All seven rounds held, and every planted fault was caught. |
| `tests/programs/run` | All 12 passed. |
| the reproductions for 5645dc8 | 125 fixed, and none shows. Three did not reach their faults: Knex's foreign keys, `schema_version`, and `failed_recovery_blocks_promotion`, whose lost name is now kept. |
| those for 23cab19 and 9bf803e, on 6c8c6afc | All 36 and all 58 passed. |
| those for 0f4ad6b, on 6c8c6afc | 132 fixed, `known_returning_row_is_lost` shows, and eight did not reach their faults. |
