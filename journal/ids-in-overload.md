# Exact ids in overload

**A rule that shortened the line of ids after long waits made an overload last for ever. It is gone.** The figures after the first section are from a model.

## The problem

On 250 machines of two cores, the busiest database needed about 800 commits a second and made 200 to 750 for minutes, with its owner 40% idle. The whole fleet waited for it.
Writers waited 395 ms to append to `bookings`, and a commit about 100 ms for earlier ids, so only some 30 held ids at once. A fifth of the applications' machines were frozen for 50 to 300 ms at a time.
The same database alone, from the same 200 processes and with no backlog, made 1,400.

## The model

It drives the real sequencer in virtual time: 200 processes with up to eight writes under way, Quayline's four writes on 600 resources, the intake, steps of 8 to 13 ms, and a log's write of 25 ms.
Forty processes are frozen half of the time. It has no processor, no pages to fetch and no refusals, and a writer that has lost only a lock still commits.
The commit "Model a line of exact ids in overload" has it with all its switches, and `rows/overload.rs` keeps one case as a test.
Rates are those of the second half of 16 or 24 s. Equal runs differ by a fifth.

It has two states. From calm it carries 1,200 a second. With a backlog it makes about 650, so that 800 offered may never clear: one of two runs stayed at 576 after the log had stalled for 2 s.

## The cause

[An earlier fix](bugs/busy-row-starves-behind-ids.md) halved the window of ids whenever a writer committed that had waited 0.5 s and had a line behind its row. Under a backlog that happens all the time, and the window stayed between 8 and 40.
A long line waits for many frozen holders at once, and a short one for each in turn. A writer that has queued for its id is also more likely to be frozen when it gets it than one who has just asked.
All in that queue keep their slots, so the waits for rows grow, and halve the window again.

| commits a second, with a backlog | a fifth freeze | two fifths do | attempts lost |
| --- | --- | --- | --- |
| as on the machines, without [passing stragglers](relays-speed.md#stragglers) | 635 | | 0.04% |
| with that | 568 to 758 | 332 | 0.9 to 1.4% |
| **and no halving** | 1,075 to 1,426 | 846 to 899 | 0.2 to 0.8% |
| **and a frozen holder of a busy row is passed too, while the intake's lines are long** | 1,341 to 1,419 | 1,025 to 1,353 | 0.3 to 0.7% |

With no freezes it makes 1,600, which is what the busiest resource allows. Without the halving it carries 1,400 from calm.

The halving had taken the p99 of a busy row's updates from 1.6 to 1.1 s in the run that brought it, and its slowest request from 6.8 to 6.6. That run was not repeated. The head start, which gave most of that fix's gain, stays.

## Wrong guesses, and what was not kept

| guess | what the model showed |
| --- | --- |
| Drops had spent the window's credit. | It had next to no drops. From no credit at all, the rate is back in about 15 s. With two fifths frozen, some for over a second, it is still 300 after 24 s. |
| Holders without a limit, from processes that had given back two ids | There are 3 to 30 in a run. Believing all gained 8% with two fifths frozen, in six pairs, and nothing from calm. Not built. The log's "writers take turns" takes only one such holder with 200 behind it. |
| Nobody is at hand to fill a vacancy. | Waking the whole queue for one gained nothing. |
| A frozen holder of ids should be passed with no crowd behind it. | No clear gain. |
| The intake is too small. | See below. |

## What is left

The busiest resource's line takes about 150 of the intake's 256 places, and so its rate sets the database's. Each of its writers holds the slots until its commit is durable.
With a backlog the model makes about 650 a second if the log's write takes 80 ms, and 370 at 150 ms.

More places put that off. With a write of 150 ms and 800 offered, 512 places still served 664 a second and 256 served 373, but the line kept growing, and with a backlog both ended near 380.
Not counting those who only wait for the log (a change of one line) gave 520 there, and nothing with a backlog. Neither was kept, since the model does not charge for a crowd, and [real owners do](thousand-machines.md#the-busiest-database-did-not-recover-from-a-short-stall).
