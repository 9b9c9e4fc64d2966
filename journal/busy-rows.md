# The line for a busy row

**The busiest database had three bad stable states, and only one of them had to do with the log.** Each was seen in a trace, and is gone from later ones.
**A gain over the unchanged code on real machines is not shown.** On one cell, that served 5,938 of 5,900 a second with a write p99 of 7.7 s. Builds with some of these changes then served 4,333, 4,385 and 5,772, while hosts took more or less of the machines' time.
All missed the limits on latency by far. In the last, the busiest resource's line was full, since its holders wait for earlier ids.

## The problem

[In the rehearsals](rehearsals.md) the busiest database made 120 to 750 commits a second, of 1,450 that the fleet needs, and did not work off a backlog. The log's write was blamed.

To see more, the scheduler counted its writers at each tick by what they waited for, and printed the means every 5 s. That took a few dozen lines, and was not kept.
It ran in a model (the commit "Model a busy resource's line with a slow log"), under `scripts/bench-relays --steal --slow-log 40ms` on one overloaded machine, and on a cell of 16 storage and 20 application machines with a round trip of 2 ms.
All figures are from single runs.

## The roofline

A booking reads its slots by value, so those that share a day go one after another. Half of the busiest resource's stays begin in 30 days, and last 4 nights on average, so at most about 7.5 run side by side.
At 1,450 commits a second the database has 32 of them a second, and their cancellations. So one hand-over may take about 200 ms if the days are packed perfectly, and 100 ms in strict order.

| one hand-over | ms on the cell |
| --- | --- |
| the grant, and the request for an id | a round trip through a relay: 6 to 8 when calm, and 20 to 40 on average under a backlog |
| the id and its pages, and the commit | another |
| waiting for earlier ids | about 10 when calm, and 60 to 200 under a backlog |
| the write before, and the log's write | 20 |

**The rate can't be made independent of the log.** The next holder would have to be shown a commit that is ordered and not yet durable. If the owner then failed, an application would have seen a version that never was,
and [promise 3](../docs/promises.md#3-one-version) covers even transactions that fail. Holding back its rows until the commit is durable is what the lock does already.

## 1. Strict order among ranges

A waiter could be passed until it was *senior*, which took at most a second. Under a backlog all were, and each then waited for all that its rivals waited for.
These are the stays under way in 30 days, in a simulation of the line alone with 130 waiters. Waits are in hand-overs.

| who keeps free days for itself | under way | the longest wait | |
| --- | --: | --: | --- |
| all, or all who have waited 4 or 8 | 3.5 | 51 to 56 | It carries 3 from calm, and tips over at 4. |
| nobody | 6.6 | 155 | Long stays may starve. |
| the earliest of all | 6.3 | 64 | One that is stuck would leave all other lines in its tree unprotected. |
| whoever is behind no other such waiter | 5.5 | 55 | |
| **the earliest among its own rivals** | 6.0 | 57 | Chosen. It needs only what a request sees anyway. |

| the model's commits a second, with a backlog | a write of 20 ms | 50 | 80 |
| --- | --: | --: | --: |
| before | 1,711 | 1,213 | 838 |
| with this change alone | 2,516 | 1,943 | 1,436 |
| with all of this entry's | 2,792 | 1,964 | 1,622 |

After a stall of 3 s at 1,450 a second and 50 ms, the model had never recovered. Now it does in 3 s. **On the cell this alone gained nothing:** that is the run of 4,333. A trace of the following run found the next state.

The first form could starve a writer whose earlier rival was waiting for it, as an independent reading found. So only a waiter that holds nothing is passed in this way.

## 2. One frozen holder made a whole table take turns

The cell showed 3 to 11 allocations a second with no limit, although every booking takes one id. Each stops the line until its holder has committed.
All who queued behind it with their slots counted as [jammed](jams.md), 130 to 240 a second, and so the class's permits fell to between 10 and 90. Up to 256 writers then waited for a permit, and filled the intake.

A holder that had been [passed](relays-speed.md#stragglers) found its id taken, and asked again as if it had run out. If it could not ask, it lost for "too few", and its process then foretold no count for its next 64 transactions.
The model had missed this, since its writers always foretell one.

| change | gain |
| --- | --- |
| A passed holder asks afresh, and learns nothing from it. | On the cell such allocations went from up to 11 a second to none. |
| One holder without a limit among eight is no sign that writers take turns. | With the last, jams fell under 16 a second, nobody waited for a permit, and 5,772 were served for 4,385. They were not measured apart. |
| Ids that a process loses by silence don't count as given back. | Two of its threads in one freeze had been enough for distrust. That had been about one allocation without a limit a second. Not measured alone. |
| In a crowd, a table's habit of 255 commits outweighs a request with no count. | It covers extensions of 0.1.0, which still ask so. Not measured. A wrong guess costs one attempt, and ends the habit. |
| No lock is taken on a guess at a new rowid. | A process that had lost in `bookings` locked the id after its snapshot's highest, as did the others, while they held their slots. 5 to 15 waited there, and 120 with loose ids. On one machine that was 31 of 33 waits outside `slots`. |

## 3. Timeouts that made the line longer

A writer whose busy timeout ran out in the line counted that as a loss. After two its ids waited for the log, and after four it had the database to itself. On one machine 220 writers then stood at the entry, and commits fell from 160 to 40 a second.

The first try counted only one long wait in four. On the cell one write then took 74 s, since each retry went to the back of the line. So the first came to count, and to give a head start of 5 s there.

That was not enough on 500 machines, where the line stayed full for minutes. The head start was only for waiters that held nothing, and after two losses a writer locks all that it reads. So those went to the back again, and
one reached four losses and stopped the database for 3 s. Now every retry has the head start, and long waits never count for more than the first loss. This has not run on real machines.
If the retries alone outlast the busy timeout, nothing bounds how often one of them times out.

## Waiting aside

The line for the busiest resource took half of the intake's places, so that its rate set the database's. Waiters that hold nothing now take none, up to a number.

| the model, at 1,450 a second and 80 ms, long after a stall of 3 s | none aside | 256 | 1,024 |
| --- | --: | --: | --: |
| commits a second | 1,390 | 1,437 | 1,449 |
| median; p99, ms | 917; 4,612 | 31; 3,626 | 32; 5,230 |

That is a buffer, and adds no capacity. The model has no busy timeout. With 256 on the cell the line held 350 and outlasted that timeout, 45 times a second, which made 4.7% of aborts. So it is 128.

## What is left

Under a backlog, half or more of a hand-over on the cell is the wait for earlier ids. Some 10 to 20 holders were silent for over 25 ms at any moment, and passing them used most of its budget.
We don't know whether applications or relays made them slow. The twelve relays were near 80% busy, and lagged by up to 0.26 s.

| way | verdict |
| --- | --- |
| Pass stragglers sooner, behind a smaller crowd, or with no time for a heartbeat | Each was within the model's noise. All together gained 2 and 26% in two seeds, for a third more lost attempts. Not kept. |
| Give the id along with the slots | It would save one round trip. But the client would have to foretell a later statement, and an id that is not used costs others. Not built. |
| Give a process that is known to be slow an id further ahead | It needs vacancies that others are sure to fill. Not built. |

`hot` and a lone writer were not timed. A lone writer meets none of these rules.
