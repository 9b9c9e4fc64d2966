# A quick log and a quick machine for the busiest database

**The problem.** In [the rehearsals](rehearsals.md#where-the-time-goes) the busiest database made 120 to 750 commits a second beside the fleet's load, and 1,270 alone. Its rate was about 20 commits
in the time of one write and the wait before it. It also took 30 s to leave a robbed machine, got its relays late, and the planner made hundreds of moves a minute.

## The log

A write waited twice for nothing of its own: half a write for the one before it, and up to half a round in the funnel.

| option | verdict |
| --- | --- |
| **A pressing write starts the funnel's round, and the others' writes go along with it.** | Taken. An early round takes the place of the next, so a cell in which all are pressing has no more rounds than before. |
| **Two writes under way, the second half way through the first.** | Taken, for a database that has made 100 commits in half a second and whose writers wait. A write of under 5 ms gets no second. |
| Three or more under way. | Each further one saves less, and costs the owner a push to every relay. etcd may swap two, which costs about three writes. After a failure the log keeps to one for a second. |
| Hold the second write in the funnel until the first has ended, so that none is swapped. | On paper it is slower than one at a time, once a round takes as long as the two hops to the funnel. |
| A line of its own in the funnel. | It doubles the rounds, and rounds are what fills a leader. |
| Have the other servers write less often. | On paper a period of 30 ms saves a quarter of their calls and hardly any keys, and adds 10 ms to each of their commits. |
| Have the cell shed its other databases. | A database's id names its group. |

One real cell of 16 machines offered 5,900 a second to the busiest database and 4,100 to 219 others. These are single runs, and the later builds also had changes to locks and ids, so **this change's own gain is not known.**

| mean ms: the wait for the write before; the write | the busiest's owner | two other servers | served of 5,900 |
| --- | --- | --- | --- |
| before | 7.0; 19.4 | 14; 20 | 5,938 |
| with the quick log | 5.3; 16.6 | 13; 20 | 4,333 |
| a later run | 5.5; 17.4 | 14; 22 | 4,385 |
| with loose ids, and machines 73% busy | 9.7; 24.4 | 18; 27 | 5,079 |
| with further changes to ids | 5.4; 14.5 | 13; 18, at one of them | 5,772 |

So the busiest's commits spent 20 to 23 ms in the log in place of 26, except on the busier machines, and the others' about as long as before. That is far from the 10 ms that we wanted. Those runs served less because commits waited
38 ms and more for earlier ids. No run had that build without the quick log, so it is not proved to have had no part in that. `scripts/bench-cell` was not timed, since the machine had a load of hundreds.
[Later pairs](the-logs-write.md) kept the pressing writes, and not the second write.

## The owner and its relays

One cell of real machines, with the code as it was, showed the relays coming too late. In a ramp the busiest database had two after 8 s, was behind from 17 s, and had four after 18 s and eight after 28.

- **Relays are counted for the load of ten seconds on,** while it rises. A steep rise begins with four.
- **A robbed owner hands over to a relay,** which is warm. Before, a relay's own work for the database counted against it, and so did the rule that a taker is 60% full at most.
  A move that was given up for a cold server also began the database's stay of 45 s again. A very busy one now needs 20.
- **An owner reports that it has relays.** Its planner used to learn that from the relays' reports, which may all be in other cells.
- Its other databases leave from 0.2% of the machine, and not from 1%, which most never reached.

In the later runs on that cell the busiest database inherited its relays, and ended with 9 to 12, where the first run had eight. It was behind, and its relays also owned some 20 databases each.
No real owner was seen to hand over to a relay.

## Fewer moves

- A host's bad spell was remembered for minutes, and databases left on that memory, even after a spell of five seconds. Now the host must also be stealing still.
- Gathering databases on fewer owners saves etcd nothing behind a funnel.
- A database at work stays in another cell for ten minutes, and not for 30 s.

## In the simulation

It has 240 noisy machines of two cores, and a load that rises for 50 s. Hosts take 55% for three minutes or 75% for five seconds, at random. These are the ranges over eight seeds, with moves counted in the 290 s after the ramp.

| | before | all but the count for a rising load | now |
| --- | --- | --- | --- |
| the busiest's typical relay at its fullest in the ramp | 70 to 89% | 73 to 104% | 45 to 75% |
| moves off busy hosts | 1,703 to 2,098 | 1,030 to 1,336 | 852 to 1,466 |
| moves back to a cell, or for fewer writes | 22 to 107 | 0 | 0 |
| moves to make room | 11 to 26 | 35 to 83 | 30 to 78 |
| moves of the 100 busiest databases | 83 to 113 | 37 to 54 | 33 to 57 |
| the load on robbed machines | 1.7 to 2.6% | 1.6 to 3.0% | 1.5 to 2.4% |

So there are still some 250 moves a minute in this model. Nearly all leave a host that stays busy, which is dearer than the move. The model has no cold starts, so it can't show what a handover to a relay gains.

## What failed

- **Leaving at 30% stolen,** for very busy databases only. Ordinary noise reaches that, and the busiest moved three times in eight minutes.
- **Leaving at the first strain, if the host takes 30%.** One seed moved four times. But an owner that is a little too slow was never strained for 15 s on end, and so never moved. Its spells now add up.
