# The baseline

**Commit 5701ed7** is the plain idea, and what later versions are measured against. Page 1 and the free list are stored
like any other pages, and a commit fails if any page that it read has changed. Every commit changes page 1, so of the
transactions that share a snapshot exactly one is saved.

`hot`, from an outside C driver on Debian's SQLite 3.40.1, on `pagefold cluster up` (three etcd members, packs in a
folder), 200 MB, a quiet 32-core virtual machine. Three runs of 3 s, alternating with commit 633a02a.
[benchmark-runs.md](benchmark-runs.md) has later runs, with more scenarios.

| keys | writers | commits/s | aborts | p99 ms |
| --- | --- | --- | --- | --- |
| random | 1 | 360, 301, 329 | 0 | 5.4 to 6.5 |
| random | 16 | 396, 322, 349 | 75 to 78% | 491 to 665 |
| random | 200 | 384, 320, 343 | 95 to 96% | 3,165 to 3,451 |
| serial | 1 | 305, 307, 261 | 0 | 5.7 to 8.6 |
| serial | 16 | 422, 343, 432 | 71 to 73% | 637 to 809 |
| serial | 200 | 368, 297, 358 | 95 to 96% | 3,846 to 4,674 |

With 200 writers, some committed nothing in every run.

One writer is slow for two reasons: a write to etcd takes 1.4 ms here, and in a run this short most leaves are cache
misses. More writers add almost nothing, because a commit can only follow a snapshot that includes the one before.
