# Telling readers from writers after a plain BEGIN

After a plain `BEGIN`, a transaction that goes on to write needed its locks from its first read, and one that only reads should have had none. A process told them apart by the first query alone.
A tester found that new readers then cost writers two thirds of their rate ([the bug](bugs/readers-lock-busy-rows.md)). No benchmark had shown it, so `scripts/bench-shapes` now times 15 small shapes, in new processes and in warm ones.

## The rules

| rule | what it is for |
| --- | --- |
| A first query that has only read locks no rows, and asks the owner for nothing. Its view can still move, should it write. | `reports` |
| Each later query is a step, and so is each doubling of a loop. A transaction lets go of its locks at a step that has run twice with no write after it, or none in its last 256 runs. An unknown loop lets go after eight rounds. | `plain-reports`, `few-reports` and `site` |
| A young reader waits with writers of pages only if some plain `BEGIN` in its process has turned to writing. | `search` |
| A query's first run locks nothing in a process that has announced all its writes. | a process with many threads |

The steps replace a rule of 8a566732, which did the same for locks on pages, and knew nothing of loops.

We did not simply take the tester's patch, which gives no lock to any transaction that is not taken for a writer's. That is 0.1.0's rule for rare writers, of whom nearly every one lost (`rare-writers`, below).

The last rule comes from reading the main workload. Its `search` begins with the two queries of `book`, so a process's first search locked 14 days of slots if the owner listed them as crowded, and so did each that began before that one had ended.
No later search ever did. Now only those that begin before the process's first `BEGIN IMMEDIATE` can. We did not measure how often that happened on a cell.

## Beside 0.1.0

These are ordinary release builds on an idle machine of 32 cores, taking turns three times: `scripts/far scripts/bench-shapes --seconds 1.2`, with 64 processes.
Each cell has the median and range of commits a second. The second build had only the first two rules. The last five shapes go through the C interface.

| shape | 0.1.0, new | two rules, new | 0.1.0, warm | two rules, warm |
| --- | --- | --- | --- | --- |
| `reports` | 4,736 (4,659 to 4,759) | 4,272 (4,122 to 4,348) | 4,934 (4,699 to 5,102) | 4,661 (4,646 to 4,757) |
| `plain-reports` | 881 (822 to 1,048) | 4,495 (4,442 to 4,697) | 660 (623 to 828) | 4,955 (4,897 to 5,140) |
| `few-reports` | 2,072 (2,038 to 2,172) | 5,117 (4,940 to 5,158) | 1,809 (1,805 to 2,406) | 5,319 (5,241 to 5,485) |
| `rare-writers` | 4,058 (4,026 to 4,173) | 3,254 (3,011 to 3,348) | 3,897 (3,729 to 3,960) | 2,688 (2,675 to 2,792) |
| `site` | 151 (131 to 159) | 762 (440 to 793) | 57 (50 to 70) | 1,069 (980 to 1,108) |
| `jobs` | 341 (293 to 368) | 300 (294 to 340) | 352 (261 to 366) | 345 (302 to 353) |
| `returning-jobs` | 207 (187 to 208) | 186 (173 to 212) | 298 (275 to 299) | 212 (186 to 293) |
| `hits` | 5,382 (5,158 to 5,538) | 5,272 (5,252 to 5,436) | 5,442 (5,357 to 5,478) | 5,303 (5,283 to 5,424) |
| `read-hits` | 946 (927 to 988) | 936 (891 to 962) | 828 (806 to 849) | 826 (810 to 878) |
| `search` | 106 (99 to 118) | 73 (62 to 88) | 56 (54 to 77) | 29 (26 to 38) |
| `queue` | 305 (298 to 309) | 322 (288 to 326) | 294 (272 to 307) | 274 (252 to 283) |
| `mixed` | 5,386 (5,053 to 5,472) | 5,735 (5,401 to 5,808) | 5,177 (4,997 to 5,307) | 5,218 (5,130 to 5,314) |
| `stock` | 4,508 (4,458 to 4,611) | 5,218 (5,181 to 5,379) | 4,508 (4,318 to 4,664) | 5,211 (5,099 to 5,308) |
| `bank` | 1,592 (1,306 to 1,703) | 1,509 (1,435 to 1,549) | 1,304 (1,103 to 1,359) | 1,283 (1,184 to 1,307) |
| `orm` | 5,066 (4,723 to 5,200) | 5,078 (5,078 to 5,141) | 5,117 (4,930 to 5,245) | 5,348 (5,045 to 5,385) |

- **`search` had the worst gap,** and the third rule is for it. That rule has not been timed. Its processes make so few requests that they are still young when they are counted as warm.
- **`rare-writers` stays at 0.7 of 0.1.0, and that is a trade.** Its checks and its rare writes are the same up to the write, so nothing can tell them apart. Such writes are 1.2% of the requests.
  In 0.1.0, 1.0 to 1.1% of attempts were busy among warm processes, and now 0.2 to 0.3% are. The checks wait for their locks, and meanwhile their process makes no move.
- **`reports` is at 0.9 and 0.94.** We guess that this is the cost of following a young reader's queries as rows, which saves a rare writer's first attempt.

## The fixes between 67125d3 and d023cb0e cost one busy database nothing

The same kind of machine and build, with `scripts/far scripts/bench-commit --mb=100 --warmup=2 --seconds=4`. Its host was busy, so we claim no gain. Round trips were the same.

| transactions a second | 67125d3 | d023cb0e |
| --- | --- | --- |
| `hot`, 200 processes | 7,348, 6,674, 7,518 | 9,350, 8,277, 9,759 |
| the same with `AUTOINCREMENT` | 6,333, 5,923, 8,899 | 8,083, 7,572, 8,403 |
| `hot`, one process | 92, 98, 84 | 110, 105, 100 |
| `tatp` | 44,128, 34,264, 54,299 | 48,333, 45,967, 51,536 |
| `autocommit` | 1,247, 1,287, 1,210 | 1,189, 1,286, 1,221 |
