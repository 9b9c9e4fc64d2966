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

