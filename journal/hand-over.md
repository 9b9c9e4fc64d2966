# Handing a hot page on

## The problem

Nobody may read a commit that isn't durable, so the busiest leaf takes one commit for each cycle of: the write to etcd,
waking the next holder, its three cache misses, and its commit. On `hot` about one commit in twenty needs that leaf.
The first concurrent version (90ef5ae) met the abort target, but did only about 1,800 commits/s on 32 cores that were
three quarters idle. Meters in the log writer and the owner showed where the time went.

All figures are `hot`, 200 writers, random keys, 4 or 5 s after a warm-up, three etcd members. "32" is a quiet 32-core
virtual machine and "8" an 8-core one. **The same build varies by 15% from run to run, and by more between machines**, so
only large differences mean much. Every option below, with the meters, is in the commit "Try several ways to hand a hot
page on sooner" (4b148cb), behind `PAGEFOLD_X_*` settings.

## When to write the log

With one write at a time and no timer, the next holder always just misses the next write, and a cycle is two writes.

| | 8 | 32 |
| --- | --- | --- |
| one write at a time | 4,380 | |
| linger up to 0.8 to 2 ms for the next holder | 5,413 to 5,486 | 3,272 |
| linger, and hold back acknowledgements meanwhile | 5,086 to 5,575 | |
| **its commit starts a second write** | 6,511, and 5,035 and 5,485 in later runs | 3,607, 3,447 |

Overlapping is at least as good as lingering, needs no timer and no spinning, and delays no other database. With serial
keys the two were level (652 and 679). About 2% of overlapping writes overtake the one before, fail their guard, and are
sent again.

## Locks

The same build did 5,400/s on 8 cores and 3,500/s on 32. Waking a thread on an idle virtual processor costs the waker
about 40 µs and the sleeper 50 µs more, and the owner's lock is held for about 5. So once one waiter slept, a convoy formed:

| threads that read sockets (32) | mean wait for the owner's lock | commits/s |
| --- | --- | --- |
| tokio's shared runtime, 32 workers | 397 µs | 2,876 |
| 16 reactors, each polling its own sockets | 248 µs | 2,988 |
| 4 reactors | 55 µs | 3,298 |
| 4 reactors that never sleep | 57 µs | 3,277 |
| 10 reactors, and locks that spin for 200 µs first | | 4,478, 4,998 |
| the same, with the feed of changes in flat lists; a polling client; windows steered by overall losses | | 7,108, 8,094 |

The last row changed three things at once. Its client alone is measured below. Appending to the history also moved
out of the owner's lock, since it took 30 µs for each commit, mostly in cache misses.

## A client that polls

A concurrent writer polls for 200 µs before it sleeps, if it has seen an answer come that fast. That gave 7,108 and
8,094 against 6,726 and 5,847 without, for about 2 more cores of client CPU. It switches itself off on a network.

## Companions

With serial keys each holder writes the same last leaves as the one before. They are now sent along with the gate, which
saves two round trips of five: 841 against 800 (32), and 1,247 against 1,055 (8).

## Dividing the leaf

This was removed once [validation by rows](rows.md) had made it needless.

Half of the busiest leaf's commits are for the first 36 days, and the rest are spread over the other 200 rows. The owner
watches which cells change, and splits the leaf at a quiet row. It chose cell 36.

| | whole | divided |
| --- | --- | --- |
| 32 | 3,050, with 1.9% aborts | 3,536, with 2.6% |
| 8 | 4,606, with 2.0% | 5,316, with 2.9% |
| `bank` (8) | 4,784 | 4,829 |

The row at the cut moves into the parent, where a change to it costs every reader of the parent an attempt. That is the
extra 0.8%, and the reason why the busy days themselves can't be divided in a WITHOUT ROWID table. In a rowid table
dividers are bare keys, and a leaf can be divided down to one row.

## What made no difference

- `GOMAXPROCS` of 1 for etcd was 10 to 18% worse than 4, and 2 was level.
- Allowing 20 or 24 writers of a class to wait for pages, instead of 12.

## Wrong guesses

- That the disk bounds a durable write. `fdatasync` takes 0.15 ms here, and a write to etcd 1.4 ms idle and over 2 under
  load. It is wake-ups, as nearly everything is on these machines.
- That more threads would help, and that lingering would be worth a factor of 1.7.

## What is left

A cycle was then one etcd write and four round trips. I thought that the three misses couldn't be foreseen, because the keys
aren't known until the application binds them. They now come in one ([fleet-cost.md](fleet-cost.md)). Letting writers read commits before they are durable would break the promise of one
committed version.
