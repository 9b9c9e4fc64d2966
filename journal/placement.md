# Placing databases by capacity

## The problem

The balancer compared servers by requests a second. A small machine that is saturated serves few, so it looked idle and was given
more. A server shed load only above half a core, and never its busiest database. With six of eight databases on a sixth of a core, beside an
idle core, nothing moved in 70 s and the cluster carried 39% of its load. When a small machine joined a server that was coping, four
databases moved to it, and the rate fell by a fifth or more. On 270 machines the busiest database sat on one core, and the fleet collapsed twice.

## What a server measures

| option | outcome |
| --- | --- |
| a configured weight for each machine | Not built. It misses the OSD beside the server, and any neighbour. |
| the share of a core that the scheduler gives it, as running / (running + waiting) | Not built. A thread that mostly sleeps is run at once, so an idle server on a crowded core would look roomy. |
| **its own use plus its cores' idle time, capped by how busy its busiest reactor is** | Chosen. |

By that measure every server on a full machine is 100% full, however little it does. That is right for deciding who may take more, and
wrong for deciding who must give. So a server is overloaded only if a reactor also runs or waits for 30% of the time.

A database's demand is its share of the process's time, by a clock around each request. A saturated server can't show what its databases
would take. We thought of scaling by refusals, but those count retries. The planner assumes twice what it sees, and looks again after the move.

## Who plans

One server of each pool does: the first of the largest, as all can read from the same reports. We did not put that under a lease in etcd. A
second planner costs a needless move at worst, and a lease would cost writes for ever. Nor is a plan stored. Reports say which
databases are moving, orders are letters in the inbox that servers already read for invitations, and the plan for a failure is the standbys.

The planner does not level load. Levelling is what sent databases to the small machine, and it spreads commits over more owners, each
of which then makes its own writes to etcd.

A hand-made move gives way if its server has no time left and nothing else can leave. Without that, a database that was once moved by hand
would be stuck on a machine that has since gone bad, which is the very case of the first scenario below.

## Measured

Each row is one run, on a machine that had other work. A small machine is a core that is shared with five busy loops.

| case | with the balancer | with the planner |
| --- | --- | --- |
| six of eight databases start on the small machine | 39% of the load, write p99 7 s | 86% in the first ten seconds, and all of it from then on; p99 35 ms after a minute |
| the same again, while the machine's load average was near 200 | | 99%; 156 ms |
| a small machine joins | 67 to 80%; 3 to 5 s | nothing moves: 99%; 31 ms, and 110 ms in the second run |

`server/src/placement/simulation.rs` runs the real assessments and plans on modelled machines, with 4,000 databases and 80,000 transactions
a second for each thousand. One cell in five has no large machine. The model has no queues, so a machine is well as soon as its load fits.

| | 1,000 machines, three seeds | 10,000, one seed |
| --- | --- | --- |
| traffic on machines that can't keep up, at the start or after the hot spots have moved | 7 to 12% | 5 to 8% |
| the same a minute later, with no planner | 7.4% | not run |
| seconds until none is left | 5 to 7 within a cell; 13 to 27 if it has to borrow | 16 and 21 |
| moves in the first minute; after each change of hot spots | 75 to 90; 24 to 45 | 782; 377 |
| moves in a minute of steady load, under new planners | 0 | not run |
| traffic that is stuck after a rack of a sixth is lost | none | none |

We had expected relief to do the work. But most of those moves take a database that commits often to the machine of etcd's leader, which is a
large one, and they are often ordered before its old server has called itself overloaded.

**Fewer owners gain less than we had hoped.** Packing every database onto a quarter of the servers would take some 150 moves a cell, and an owner with
100 commits a second still makes nearly a write for each. So a database moves only if that saves 15 writes a second, by a model in which an owner gathers
commits for 5 ms. In the simulation, these moves and those to the leader take the writes from 14,200 a second to 12,000. That has not been measured on real etcd,
and neither has the gain beside the leader.

## What went wrong

- Each planned move first put and deleted an object, to see that the pack store was up. Eight at once used one name, Ceph failed the deletes, and an
  overloaded server kept its databases. Now the planner asks once for a round, and a failed delete is tried again.
- The scan for orphans took a database in the moment between its handover and its successor's takeover. It now waits two seconds.

## What separate machines showed

On 43 storage machines, most with one core and seven with four, nearly every bad second outside a fault was the planner's own doing.

| seen | cause | now |
| --- | --- | --- |
| The databases of ranks 1 to 7 were moved to machines of one core while the load rose, and came back after stalls of 3 s. | Large machines got four times the databases on the same disk, so only their caches overflowed. And the list from which one was picked had the busiest first. | New databases are weighed by the lesser of cores and cache. The quietest leaves. |
| The busiest database was just being carried at "1.1 of 1.3 cores". It was moved to an equal machine that looked twice as large, and was overloaded there for 60 s. | The tunnel spent 1.3 times the server's own time on its packets. That counted as a neighbour, but moves with the database. | It is part of the demand. |
| A machine of one core stalled for 1 to 2 s at 60% busy, long before it was overloaded, while large ones idled. | Relief came only after seven full seconds. | A database that takes a quarter of its machine goes to a larger one unasked. |
| Four busy databases were piled onto the machine of etcd's leader, which slowed its whole cell. The busiest went back there as soon as the load ebbed. | The limit was half of the server's capacity, by the last seconds' demand. | 60% of the machine must stay idle, and a database's peak is remembered for minutes. |
| A "warm" move stalled its writers for 18 s. | A disk cache that was 75% full copied nothing for a standby, which said all the same that it was warm. | A successor goes through its copies again first. |

A second run met its limits through the loss of a rack, and showed two faults of the new rule. It moved databases that were only being imported, so it now needs 150 requests a second. And it sent the four busiest to one machine within 20 s, since
each was still small and that had most room. Machines are now compared by their room under five times their load. In the simulation of 1,000 machines nobody is then behind after 5 to 7 s, where it had taken up to 27, and at most one move a minute is urgent.
etcd's writes fall only to 13,300 a second, from 14,400.

How much of the machine's other time is for packets can't be read anywhere.

| option | outcome |
| --- | --- |
| the kernel's time in soft interrupts | Not built. It misses a tunnel that is a process. |
| all that the supervisor's children don't use | Not built. Any busy neighbour would be counted as demand, and its victims would then fit nowhere. |
| **the same, by the clients' share of the machine's bytes, and at most 25 ns a byte** | Chosen. The tunnel took 18 to 30 ns. Traffic inside one machine counts for nothing. |

In case that is wrong, a database that has filled a calm server moves on only to one with a fifth more than that one had *before* it came. The rule had been "only to
more cores", which kept the busiest database beside etcd's leader while an equal machine stood idle.

One cell's commits took 80 ms for minutes, and its takeovers a second each. We first blamed a dead follower, but the host of its leader was taking 60% of that machine's time. A leader that loses a quarter now hands over
to a member that loses less than half as much (`cluster/src/etcd/steal.rs`).

An independent check also found, by reading, that quiet databases chose the emptiest standby. All choose within seconds, from the same reports, so by our estimate half would
have gone to a cell's three large machines, which copy no faster than small ones. Below 60% fullness now makes no difference to them, and the size of the cache does.

## Left open

- A server that has died in the last five seconds can still be chosen. The move then fails after 4 s, and is planned again.
- Two cells can borrow the same machine in the same second. Its own planner then relieves it.
- Memory is not counted where there is a disk cache. Nor is a link whose speed is unknown.
