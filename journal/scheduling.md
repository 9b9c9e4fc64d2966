# Scheduling: concurrency limits, lock escalation and plain BEGIN

Figures are with 200 writers, from single runs of 5 to 10 s on an 8-core virtual machine unless they say otherwise. The
abort rates repeat well, and the speeds only within 15%. [hand-over.md](hand-over.md) is about speed.

## Losses that no concurrency limit can prevent

The first version steered each class's concurrency limit by its own losses, as the prior studies did. The `book` concurrency
limit kept collapsing to 2. Logging each loss showed that over half were against a row of `slots` that lives in an interior
page, and were found only at commit: the transaction had read the page while a change to it was ordered but not yet durable.
That grows with throughput and the time of a write, not with the concurrency limit.

Such pages are now named in every answer to a writer, which waits for the log before it reads one. Aborts on `hot`
fell from 3.0% to 1.9% at the same goodput.

## Steering the concurrency limit

| rule | what happened |
| --- | --- |
| close while the class's recent loss rate is over 3.5%, in steps of 0.4% | A burst of losses kept the average high long after, and the concurrency limit swung between 2 and 28. |
| close by 2% for each loss, open by 0.1% for each success | Steady on `hot`. But opening quickly after 16 successes biased it: `blobs` lost 18%, `triggers` 5.8%. |
| **the same, opening quickly only after 128, and with a larger share allowed while the whole database is under 3.5%** | Kept. Its flaw: on the 20 MB file `pay` can be shut to 1 for losses that `book` causes. |
| close every concurrency limit that loses anything, while the whole database loses over 3.8% (e777868) | Meant to cure that flaw. Run alternately with the last, twice: the same goodput, and more aborts (3.4% against 2.8% on `hot`, 4.1% against 3.5% at 20 MB). |

A concurrency limit also closes while more than 12 of its writers wait for pages. That is what bounds the p99: the queue
forms at admission, where all of a class share it, and not at the busiest leaf.

A writer asks for admission only if its class is said to be crowded, which saves a round trip. That had a stable bad
state: the line was short because nobody asked, so nobody asked. `blobs` stayed at 9.6% with a concurrency limit of 1. A
class that loses is now crowded whenever there are many more writers than permits.

## Lock escalation

Appends wait at the parent of the last leaf, as in the studies. Here an escalated lock is learnt from page locks, for each
parent, with no notion of groups of trees.

FTS5 still lost 68%, with its concurrency limit at 1: every insert changes the root of its data table. So a page that keeps
costing attempts when concurrency limits can do no more gets an escalated lock for a minute. That took `fts5` to between 1%
and 2% at the same goodput (399/s, then 427/s). The first trigger for this, four losses at a small concurrency limit, also
fired on the burst at start-up, and put a lock on the root of `bank` (4,784/s to 1,197/s) and of `text-keys` (8,850/s
to 613/s). The second, a concurrency limit under 2 and 7% of the database's last thousand attempts lost, still caught
`text-keys` in one run of two (376/s). The third had the class also lose 14% of 128 attempts in a row while its concurrency limit was shut. That could still lock a root for a
minute, and [rows.md](rows.md#what-became-of-the-old-mechanisms) has the rule that replaced it.

## Plain BEGIN

Nothing says that such a transaction will write. Each process keeps, for each first statement, the share that did.

| | `orm`: aborts | its reads, p50 |
| --- | --- | --- |
| a writer if over half did | 0.2% | 74 ms |
| **a writer if over 92% did; otherwise a view that can move, and no waiting until it writes** | 2.5% | 0.5 ms |

The first broke the rule that readers never wait. With the second a reader can still wait, if it is the rare one behind a
statement that nearly always leads to a write. A retry is always taken for a writer.

At first those that began without admission took a permit anyway, over the limit. Retries then never got one, and waited 7
s.

## Deadlocks

A writer whose wait would close a cycle goes on without the page lock, and validation decides. Two more were found by the
random test of the scheduler, both through concurrency limits: a writer that was alone, and one that held a page, each
waited for a permit whose holders waited for it. Neither asks for a permit now.
