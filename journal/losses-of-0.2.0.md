# Fixing the losses of 0.2.0: what was checked

[The bugs' files](bugs/README.md) have each cause and fix. This has the checks that span them.

## Independent testers

Three tried 0.2.0 afresh, and found 23 bugs. Nine more tried the fixes, and found some 60, many of them in the fixes themselves. The last of them still found new ones, so the kinds are not shown to be cured.
What was mended after their reports has had no independent trial: the ends of holds, the terms of regions, purges, dates, the ORMs, the vigil, and a `BEGIN` after a failure.

Several sweeps were written after their cures, and only then seen to fail on the older code. The slow store has no sweep, and none of this ran on more than one machine.

Programs of 0.1.0 are now refused. That, and no change of their logic, is what ends the bugs that only they had.

## Runs of the whole suite that failed

The first was stopped unfinished, with two real failures. The second ran at a load of up to 215, and had these:

| what failed | why |
| --- | --- |
| A query by time of a new database | [`create` no longer opened it](bugs/created-database-has-no-past.md). The clocks' changes were suspected first, wrongly. |
| Copies on disk that are made again | The file of current pages has no name now, and outlasts the folder that the test deletes. No pack was wanted, so no copy was made. The test now empties that file by a restart before it deletes the folder. |
| The warning `mmap_refused` | An authorizer no longer sees Pagefold's own pragmas, so the connection loses nothing. The case moved to the test that demands silence and commits as rows. Nothing tests a SQLite without mmap. |
| The replay with declared ids | [The test refused a busy write that is right](bugs/replay-refuses-busy-local-write.md), and then hung. |
| `regions/follow_ends_in_stall_and_stops_source` | Its stall grew on the starved machine. It has about a second to spare. |
| 26 of Django's own tests | [A copy of a connection ended the run](bugs/django-copy-ends-the-run-of-tests.md). |

The third had these:

| what failed | why |
| --- | --- |
| The replay with loose ids, in round 662 | An interruption hid a loss, and a `RELEASE` of no savepoint then succeeded in the stand-in, as documented. Nothing was saved. The replay now ends such an attempt. The round's course depends on timing, and two repeats did not take it. |
| `packages/function_returns_only_if_saved` | It demanded a success that [can lose an update](bugs/function-writes-after-own-empty-commit.md). |
| `a_busy_database_fails_over_and_is_read_whole_while_the_pack_store_hangs` | Commits did not go on after the failover, at a load of over 100. [A likely cause was found later](bugs/cold-server-takes-database-from-standby.md). It passed in the second run, and in 126 repeats. |

The first two were mended and passed alone. The whole suite was not run again after that.

Of the 41 worst reproductions of 0.2.0, none showed on the debug build of that run. Two can't reach their fault any more, since they need programs of 0.1.0.

## What the fixes cost

Three runs of each, in turns, on a machine that ran nothing else. The newer side is e6d429bd, which lacks the later fixes.

| | 0.2.0 | with the fixes |
| --- | --- | --- |
| The gateway's lone read, median | 427 to 433 µs | 407 to 435 µs |
| The gateway with 64 callers, reads a second | 28,284 to 31,722 | 27,608 to 30,242 |
| `fleet` with 100 databases, of 9,600 a second | 9,352 to 9,460 | 9,400 to 9,460 |
| Its servers' processor time for each | 612 to 627 µs | 571 to 626 µs |
| Its clients' | 597 to 604 µs | 573 to 623 µs |

All ranges overlap. `hot` failed in its set-up, for want of `nft`, so **the cost to one busy database is not measured**.
