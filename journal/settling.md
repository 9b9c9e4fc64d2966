# Letting a busy database settle, and leaving busy hosts

## The problems

On real machines of two cores, the planner moved the busiest database ten times in eight minutes, and gave it 15 relays ([where-the-time-goes.md](where-the-time-goes.md#the-cell-again-with-relays)).
Each move cost a second. In a later run it did the opposite: 5 of 24 servers lost 42 to 59% of their time to their hosts for minutes, ran 80 to 330 ms late, and kept 15 databases each.
They were only 40% busy, so nothing counted as overload. That alone made the reads' p99 190 ms.

Relays were also still off by default, and would have been given to a database that shares one machine with its clients and all other servers.

## Why it moved

A server's supply was its load plus its idle time. Stolen time is neither, and a host steals only from a core that has work. So the machine that had the database was always the smallest,
and a gain of 8% was enough for a move. What a tunnel spends on the trunks' small packets had the same effect.

The simulation now has such machines: speeds that differ by two, a host that takes up to 40% and changes its mind every 15 s or so, and 40% more for an owner that is not seen to be its.
With the old rule for equal machines, and stolen time left out, it shows what the real ones did.

| eight seeds of 480 s, one database at 5,900 a second | moves | kept up after | seconds behind, without the moves' own | most relays |
| --- | --- | --- | --- | --- |
| those two old rules, with the rest as now | 9 to 15 | 11 or 12 s | 11 to 80 | 4 to 7 |
| now | 0 or 1 | 5 s | 5 to 36 | 4 to 7 |

The two changes were not simulated apart. Nor was the old count of relays, so the cause of the 15 is from reading: one saturated relay doubled them all, any burst of 3 s added more, and they left only after five minutes.

## What was chosen

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Whose is stolen time? | The work's. A busy host makes a database dearer, and its machine no smaller. | A wider margin. It would have to be 1.7, and would then miss a real neighbour. |
| When may a database go to an equal machine? | To leave a rival that has a name: etcd's leader, a voter, a busier database. Servers now report whether they vote. | By measured room, with a longer stay. That only makes the circle slower. |
| What if an owner with relays stays overloaded? | After 15 s it goes to the relay that spends least on the same work, once. | To the emptiest machine, which was built first. That is as likely to be slow: three seeds were behind for 132, 113 and 87 s, against 36, 31 and 27. A loop that measures speed was not needed. |
| How many relays? | By the median one, after 20 s, or 3 s if it is 70% full. One that is much fuller gets a substitute first, and then leaves. | By the mean, and at once for any that is saturated. |
| When does a database get its first? | At half of a small machine, and four fifths of a large one. It waits 12 s if a larger machine has room. | At half of any. Sixteen idle cores are slack enough, and relays double a write's time. |
| Which servers share a machine? | Those with the same host and the same set of cores, which they report. | The same host alone, which would deny relays to servers that are pinned apart. The kernel's boot id, which copies of one virtual machine may share. |
| When are other cells looked at? | While a change is pending, so their reports are there when it is due. | Only when the database's own has no server left. In a cell of ten, that put relays on voters. |
| Where does a failed relay's substitute go? | Not into its rack. | Into the rack that has fewest, which is the one that has just lost power. Its servers' last reports are good for some seconds more. |

The whole load of 80,000 a second, arriving at once, gave these parts of all transactions on machines that could not keep up:

| machines | first 5 s | next 5 s | after 40 s | databases with relays |
| --- | --: | --: | --: | --- |
| 360 noisy ones of two cores, in cells of 12 | 12% | 0.8% | 0.1% | 7, with 2 to 8 each |
| 1,000 quiet ones of one core, in cells of 10 | 15% | 9% | 0 | 8, with 2 to 8 each |
| 1,000 noisy ones of one core | 16% | 11% | **5.5%** | 15, with 2 to 12 each |

The last row is a miss that no planner can mend: at the model's 108 µs a transaction, the busiest database's owner needs more than a noisy core has.

## Busy hosts

A server reports which part of the time that its machine *wanted* was stolen. By that measure the five bad machines had 49 to 63%, and the others at most 44%, with a lag of 0.03 s or less for all but one.
From 45% its databases leave, for machines that lose half as much. From 30% it is given nothing that can go elsewhere. The figure rises in about ten seconds, and halves in two minutes.

| option | verdict |
| --- | --- |
| Go by how late the threads run. | It is what clients feel, and needs no virtual machine. But a database can cause it, and would then be chased round the cluster. |
| Go by the stolen part of all time. | It falls as soon as the databases have left, and they would come back. |
| Compare with the cell's median. | Comparing the two ends of each move does the same, and also works across cells. |
| Call such a server starved. | Its databases would then leave cold after 3 s, the idle ones too. |

In the simulation, with a fifth of 360 machines at 50 to 60%, their part of the traffic fell from 17.5% to 0.4% in 20 s, by 777 moves. With all machines so, the last move came after 5 s.
The model charges nothing for a move, and has no lag.

## On real machines

In one cell of two-core machines the busiest database settled with seven relays and no move, and the robbed servers were emptied. But under the skewed load four servers made 55 moves in 40 s, each of which cost its database 0.2 s or more.
So an owner with relays now sheds others only while it is 40% full, and a warm standby counts for twice as much as a place to go. That has only been simulated.

Ten of 27 servers also ended with next to nothing, some with little stolen. Nothing refills a server that is merely idle, and the measure is harsh on a quiet machine, whose host takes a moment to wake it.
Counting every machine as at least 25 or 35% busy, and not 15%, would mend the second. It left 2.6 and 8.5% of the simulated traffic on robbed machines, against 0.1%, so it was not taken.
