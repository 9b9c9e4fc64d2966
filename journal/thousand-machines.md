# The fleet on 60 and on 1,000 machines

23cab19 [collapsed twice on 270 machines](fleet-runs.md#270-machines-on-23cab19), at 9,000 transactions a second. [Placement](placement.md),
[waiting](waiting.md) and [failover](lost-machines.md) have been redesigned since, and pass their scenarios on one machine.

## The questions

One machine can't answer these, since its processes share cores, a disk and a loopback device.

1. Does the planner put the busiest databases on large machines by itself, and soon enough, when capacities are real?
2. Can one owner carry the busiest database's 5,900 transactions a second over a real link with TLS?
3. Does a rack's loss of power stay a short stall, with several cells and their OSDs peering?
4. Does all of that still hold with 20 cells, 700 servers and some 200,000 links?

The first three need only about 60 machines. The fourth needs the whole fleet, and is tried only once the rehearsal passes untended.

## The timetable

Every step is a command of [scripts/fleet](../scripts/fleet). The rehearsal has 6% of the load, in six racks and two cells.

| step | minutes on 1,000 |
| --- | --- |
| start 630 machines of one core and 70 of four for storage, and 300 of one core for applications | 11 |
| copy the build and the configuration | 2 |
| become healthy | 2, at most 5 |
| load 4,000 databases of 600 GB | 4 |
| 80,000 a second for five minutes, after a warm-up of one | 7 |
| a rack loses power at that rate, and returns | 5 |
| check every database | 3 |
| gather the results, twice | 3 |
| if time is left: no skew, and more load | 3 for each rate |

If the cluster is not healthy after five minutes, or a run collapses, gather the logs, check the databases and stop.
