# Checking the new features under faults

Moves, tree locks, indexes built beside writers, ordered ids, cells, the feed, migrations and a second region each had tests. Few had met the fault check, where anything can fail at any moment.

| feature | what the fault check had at 5645dc83 |
| --- | --- |
| ordered ids | a database and a checker, but no count of whether any writer was given a block |
| tree locks, online indexes | large transactions and index builds in `bulk`, with no count of how they were locked. An index was checked only if a rare `integrity_check` came before its `DROP`. |
| planned moves | only SIGTERM |
| migrations | a table's rebuild, and one index, with no `pagefold migrate` |
| cells, the feed, a second region | nothing |

## The design

**The commands run beside the same clients, and go into the same record.** A scenario for each feature would have been simpler, but would never move a database while it is migrated, fed from and fenced.
It would also need checkers of its own for all that the lists have already. With both regions in one record, `one_version`, `no_forks` and `exact_history` check a follower unchanged, and that found the first bug below.

**A round fails if one of its features never happened.** A large transaction that took the whole database, or an index that nobody wrote beside, proves nothing. So the clients read `pagefold_stats`, and the report
counts those that a later writer overtook. On a crowded machine a round of minutes had only 7 to 11 such large commits, and 8 to 15 such indexes.

**Rounds have times without faults.** One fault used to follow another at once, so nearly every error was excused. "A move fails no transaction" can only be checked in between.

**Two cells use folders,** since one machine has one Ceph. `cluster up` passed two lines of `--packs` on by accident, and now means to.

**A lost source has no SQL clients.** The lists' checkers can leave out what lies beyond the promoted version. The replay would have to learn of lost commits and of leaping versions.

Four bugs were planted in one build, and a round of 40 s without faults caught each under its own promise: an index that does not catch up, a migration that commits apart from its record, a feed that does not save its cursor at SIGTERM,
and a promotion with no fence. They are now cases of `scripts/broken-builds`, which has not run them one by one.

## The runs

Each ran once, with SQLite 3.55 and eight processes on lists, on eight cores of a machine whose load was 75 to 185. The first three had an optimized build, and the rest a debug build. Only 5203 had Ceph, and none had full disks or an outage of a minute.

| seed | build | besides the usual features | seconds | faults | transactions on lists | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 5201 | 5645dc83 | cells, promotion | 60 | 10 | 154,856 | **Failed:** 1 below, 242 times, and 4 below, 4 times. |
| 5202 | 5645dc83 | cells, a lost source; no SQL | 75 | 12 | 186,044 | Kept. 38 commits were lost with the source, all beyond what `promote` printed. |
| 5203 | 5645dc83 | | 200 | 13 | 127,916 | **Failed:** 2 below, in four feeds. |
| 5204 | fc6eb6d7 | | 200 | 29 | 115,546 | Kept. |
| 5205 | cfb59888 | cells, promotion; purges and digests from here on | 150 | 23 | 238,480 | **Failed:** exact history, 753 times. The three that were read were 1 below, which was not yet fixed. |
| 5206 | with the planted bugs | only theirs | 40 | 1 | 98,393 | Failed, as it should. |
| 5207 | cfb59888 | only tree locks, indexes, moves and purges | 120 | 32 | 110,395 | Kept. |
| 5208 | 60a7dfb3 | | 150 | 15 | 98,032 | Kept. |
| 5209 | 3334975b | | 130 | 15 | 54,525 | **Failed:** 3 below, 63 times. |
| 5210 | 23929778 | cells, promotion | 90 | 14 | 114,761 | Kept, with 1 to 4 mended. |
| 1 | 23929778 | only moves, cells, the feed, migrations and promotion | 15 | 6 | 67,302 | Kept. It was meant for the suite, but took 88 s, so the suite's rounds have no features. |
| 5211 | 816b5bc4 | | 90 | 11 | 41,721 | Kept. |

1. **A fenced source answered `at=` for times after the fence,** with its last version, while the promoted region had later commits before those times. One time had two answers. Fixed in 55d8689e.
2. **`changes --follow` gave up if it was started in an outage,** though it promises to wait through any. Only its first listing did not. Fixed in 326053ad.
3. The check was wrong. It took a `COMMIT` after which `pagefold_version` had risen for the maker of that version. Since f1d1a6c9, one that has undone an insert saves nothing, and moves on to the version in which its id is right.
   The clients now ask `pagefold_stats` whether it saved anything. If not, it is replayed in that later version, and must change nothing. With the commits that had undone all their writes marked so, the same record has no violation.
4. The check was wrong. It expected the feed of a fenced source to reach the promoted region's commits. It must now reach the version that `promote` printed.
