# The speed of the relayed path

**Short runs now meet the limits on latency at 5,900 a second. The owner's core does not meet its 60%.** On separate machines the tail has another cause: applications that freeze while they hold an exact id.

## The problem

With [relays](relays.md), eight servers of one core carried 5,900 transactions a second with p99s of 80 and 137 ms, for limits of 25 and 100, and the owner was 74% busy.
On machines of two cores the same database [saturated](where-the-time-goes.md#the-cell-again-with-relays) at 5,200 to 7,800 while its owner's machine was 39% idle.
`scripts/bench-relays --explain` now prints each role's threads, calls and stages, and the worst seconds.

## What was changed

The gains are counts and profiles from a busy machine, with two or three relays at 1,500 to 2,500 a second. None was timed by itself on an idle one.

| change | why | gain by itself |
| --- | --- | --- |
| A relay leaves out locks on leaves that nobody has written for half a second, unless their tree is crowded or has cost attempts. | A writer that lacks a page asks for its lock too, which is free at an owner. With the page in its cache it would not have asked. | A commit's other requests to the owner fell from 2.6 to 2.1. At 5,900 a second they fell from 3,435 to 2,800 a second. |
| A preload begins again after a commit that replaces pages in bulk. | The owner read its database once, as the first relay attached, which can be before an import. It then missed pages in commits' turns, and asked for no hints. | Loading and judging again had been a sixth of the owner's samples, and left the profile. |
| The gap between a relay's batches is divided by the owner's cores, and is at most 4 ms. | It was 0.5 ms for each relay, whatever the owner had to spare: 7.5 ms with 15 relays, and 15 with 30. | None with seven relays on one core. See the last four rows below. |
| A database's first fold is a job. | It was left to the owner, since its anchor has no content hash. A relay can compute that as well, and gets time for it. | It had taken about 2.3 s of the owner's core, for 100 MB. |
| Each step of a collection is a job. | Fresh images call for a collection long before anything expires. By their budget that is every minute or two at this load. | One had taken about 1.6 s in the same run. |
| A crowd [passes a frozen holder of ids](#stragglers). | | It halves the others' p99 in a model. |

## What it carries

These are single runs of 8 to 12 s on 32 idle cores, with seven relays and without LTO. They have the first three changes, and all but the last two fell into the owner's own first fold.

| offered | links | gap, ms | reads: median, p99 | writes | the owner's core |
| --- | --- | --: | --- | --- | --- |
| 5,900 | 1 ms, charged | 3.5 | 8, **22** | 32, **63** | 100%: 49 for the reactor, 22 for the log, and the rest for the fold |
| 5,900, with both savings below | the same | 3.5 | 7, 20 | 32, 61 | 99%: 52 and 12 |
| 5,900, with every lock asked for | 3 ms, free | 7.5 | 13, 22 | 65, 92 | 88%: 34 and 10 |
| 5,900 | the same | 2.5 | 10, 18 | 48, 69 | 88%: 37 and 9 |
| 12,000, with every lock asked for | the same | 7.5 | 15, 47 | 73, 161 | 76% |
| 12,000 | the same | 2.5 | 12, 29 | 57, 120 | 83% |

Outside the fold, charged runs at 5,900 had p99s of 13 to 18 and 42 to 51 ms, with the owner 79 to 84% busy. Of 14,000 offered, 8,548 were served.
How much of the gain over 80 and 137 ms is from these changes is not known, since relays had also stopped hashing after that run.

**Five minutes at 5,900 a second met both limits.** That is one run of `PAGEFOLD_RELAYS=7 scripts/bench-relays --explain --rate 5900 --seconds 300` at 98fb0a7e, on 32 idle cores, without LTO, with charged links of 1 ms.
Its goodput was 5,814, with 0.0% of aborts and no error.

| ms | median | p99 | its limit | longest | p99 of the worst second |
| --- | --: | --: | --: | --: | --: |
| reads | 6 | **23** | 25 | 178 | 106 |
| writes | 26 | **63** | 100 | 234 | 188 |

**The owner was 79% busy, and so misses its 60%.** The reactor took 53% and the log 23%. The relays were 54 to 60% busy.

## The owner's roofline

| part, at 5,900 a second | of the core | how it is known |
| --- | --: | --- |
| the charge for 5,200 calls | 18% | counted |
| the charge for 8 MB a second | 6% | counted, but for what it receives |
| the kernel's own work for those calls, and waking up | about 15% | shares of a profile |
| judging, appending and decoding 1,400 commits and 2,800 turns, and the client of etcd | about 32% | what is left. No function has more than 3% of it. |

So the commits alone would fit in 40%, and the rest is the price of answering seven relays promptly. Every way to send less costs latency at about the same rate, by reckoning some 3% of the core for each millisecond of a write.

| way | verdict |
| --- | --- |
| Acknowledgements wait for the relay's next batch, and the log is written at most every 6 ms. | Tried together, behind switches. They spared 800 sends, 70 writes and 7% of the core, with the same latency. That is too little to reach 60%, and both would need a timer and a rule for light load. Not kept. |
| A gap of 7 ms as well | Reckoned to give about 57%, and a median write of 45 ms. But a process has two threads here, and its reads wait while both write. By Erlang's formula their p99 would then be 30 ms. The limit on latency was put first. |
| Relays that forward for other relays | Not built. Each writer's step would get a third hop, and a second gap. |
| A writer's `Begin` answered by the readers' question | Not built. It would spare about 2%, and bypass the owner's admission. |

## Why separate machines saturated

**The first guess was the gap, and it was wrong.** With 7.5 ms and links of 3 ms, one machine still served 12,000.

A run on separate machines then showed that a commit waited 32 ms for those with earlier ids, on average. Five of its twenty application machines had 40 to 55% of their time stolen.
A frozen holder stalls the line, and all in it keep their locks on `slots`. The busiest resource has about a tenth of the bookings, so its line grows until it fills the owner's intake of 256 writers. Then all wait to be admitted, while the owner is idle.
`bench-relays --steal` freezes a quarter of the applications in that way. On a busy machine, with 30 MB, it saturated at 3,000 of 4,400 a second with the same signs: 71 ms to be admitted, 108 for a turn, and the owner 30% busy.

## Stragglers

One loss to a freeze taught the table a long lease, meant for slow applications. From then on each frozen holder was waited for until its heartbeat was 500 ms late.

| option | verdict |
| --- | --- |
| Learn a lease only from a writer that has sent heartbeats | A machine with one core stolen sends them too, and one mistake lasts a minute. |
| A shorter wait for the heartbeat | The first comes after up to 200 ms, so that gives 250 at best. |
| Give a slow machine an id further ahead | It would cut the mean and not the tail, and needs vacancies that nobody has left. |
| **Pass a first attempt that eight finished writers wait for, out of a budget** | Chosen. 64 commits pay for one. The wait starts at the `--turn-lease` and grows as the budget falls. Every fourth is given time for a heartbeat, so that a slow writer still gets through on new connections. |

**Real processes have not confirmed the gain.** Six pairs ran side by side under `--steal`, at 1,800 and 2,200 a second, on a machine that other work kept full.
In the two calm pairs the writes' p99 went from 399 to 455 ms, and from 606 to 473. In the other four it was seconds with both builds, and each was the worse twice.
Three earlier runs with the change fell far behind, as did one of two without it. The log's write took 42 ms or more in those. Runs that fell behind lost up to 63% of their attempts without the change, and up to 34% with it. Those are mostly not conflicts. In a later run that lost 49%, 89% of the busy errors were the busy timeout of 5 s, nearly all at admission. With fewer threads, a run that fell behind too lost 1.7%.

**On 32 idle cores it fell behind too.** That is one run at 98fb0a7e, without LTO, with seven relays and `--steal --free-network --round-trip 3ms --mb 40 --threads 6 --rate 5900 --warmup 10 --seconds 30`.
The goodput was 5,068, where 5,800 were expected. The p99s were 4.9 s for reads and 6.1 s for writes, and still rising at the end. A commit waited 23 ms for its order, where under 15 were expected, and a turn 38 ms to be admitted.
The owner was 48% busy, and 0.7% of attempts were lost. No build without the change ran beside it, so this shows that the change is not enough, and not whether it helps.

The figures are therefore from a model that drives the real sequencer in virtual time (ad62f71d). It has 700 bookings a second, steps of 7 to 11 ms, and five of twenty machines frozen as by `--steal`.

| the p99 of the other machines' writes, ms | seeds | before | after | attempts lost |
| --- | --: | --- | --- | --- |
| no machine freezes | 4 | 56 to 63 | the same | 0 |
| 6% of the bookings lock one of six rows | 4 | 373 to 528 | 217 to 278 | 0.4 to 0.6% |
| 12% do | 2 | 2,325; 2,769 | 490; 330 | 0.5% |
| 6% do, and the log takes 40 ms for 12 | 2 | 588; 1,037 | 343; 410 | 0.4% |
| 6% do, and nobody is given time for a heartbeat | 2 | | 130; 298 | 0.6% |

Its price is that a slow application on a busy table may lose a first attempt that used to be waited for.
