# Where the time goes on the whole fleet

**On machines of two cores the fleet did not carry the main job at all, and the cause was etcd.** Five of eleven groups fell behind, and the servers' own retries kept them there.
A single cell does not collapse, but a write spends nine tenths of its time waiting for the log. Relays don't touch either, since they only relieve a busy owner.
[rehearsals.md](rehearsals.md) has the later runs, after etcd's load was cut.

## The questions

The fleet had only run with four cores for etcd. Relays are being built for its busiest databases, and one machine can't tell what else stands in the way.

1. With no skew, so that no owner is the limit, what do the machines spend their time on, and in which stages do requests wait?
2. What gives way first at three times the load?
3. How far does a small owner get with the busiest database, and what does its core do?
4. Which machines end the start, the load and the check last, and why?

## The machines

No more than 500 could be had, so each had two cores, for the target's 1,000 in all. 350 were for storage, in 11 cells of three voters and about 29 servers, and 150 ran 300 application processes.
**A cell** is an eleventh of that by itself: 32 and 14 machines, with 360 databases and 44 GB. All had TLS, tokens, `AUTOINCREMENT` and a release build of cf0b0b7d, which has no relays.
A round trip took 1.9 to 2.8 ms, through a tunnel that runs on the machine's own cores. Their speed differs by up to a factor of two. Each figure is from one run of [scripts/fleet](../scripts/fleet), whose `report` prints them.

## The table

The shares are of the cores' time up to the moment when 90% had finished, from `/proc`. *Sending* is all busy time outside our programs, which is chiefly the tunnel. *Stolen* is what the host gave to others.

| phase | limit | half; 90%; last | computing | sending | disk | stolen | idle, waiting for | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **500 machines** | | | | | | | | |
| start, until a server serves | 8 s, as in one cell | 384; 403; 411 s | 4% | 6% | 0.1% | 7% | 83%, the first etcd group | All waited until they were let in by hand, in turn. |
| load of 4,000 databases | about 95 s of the loaders' cores | never: 33 of 150 at the first try, in 157 to 225 s, and 94 after three | loaders 56% | 4% | 0 | 4% | 37%, the first etcd group | It lost its leader under handshakes. |
| 80,000 a second offered | a read 2.8 ms, a write 15 | **65 a second were served;** typical 127 s, slowest 1% 134 s | storage 13% | 14% | 0.1% | 16% | 58%, five etcd groups | Every application's threads ended up waiting for those groups' databases. |
| **one cell** | | | | | | | | |
| start, until a server serves | | 6; 8; 8 s, and healthy after 22 | 4% | 7% | 0.4% | 3% | 85% | There was no tail. |
| load | 93 s | 147; 158; 175 s | loaders 58% | 5% | 0 | 2% | 35%, each upload's end | A slower machine: it was busier, and sent a seventh less. |
| check | 65 s | 100; 108; 158 s | checkers 55% | 10% | 0 | 6% | 30%, pages | The host took 39% of that machine's time. |
| 7,300 a second, with skew: reads | 1.9 ms | typical 4.0 ms, slowest 1% 51 | storage 19% | 17% | 0.4% | 7% | 57% | Not split. |
| its writes | 10 ms | **typical 142 ms, slowest 1% 692** | etcd's leader 39% | 36% | 0 | 15% | 10% | The leader's machine is full. |
| 7,300 with no skew: reads; writes | 2.2; 12 ms | typical 5.6; 238 ms, slowest 1% 664; 3,506 | storage 20% | 17% | 0.4% | 9% | 54%, the log | The same, and one server that stalled for 0.3 s at a time. |
| 21,900 with no skew | | **11,016 were served** | applications 47% | 21% | 0 | 11% | 21%, the log | All 1,792 threads were in use, at 230 ms a write. |
| 5,900 on one database | | **4,387 were served** | its owner 42% | 33% | 0.1% | 17% | 8% | The owner's machine is full, and sends 67 MB a second. |

The limits count only what can't be left out. A read is one round trip. A write is 3.1 to the owner, two for the log and half a millisecond for the flush. The load and the check are the time for which the applications' cores were busy.
The cell's 360 databases passed every check. The 500 machines' were not checked, since not all had been loaded. Their only bad answers were "no such table", in ten databases whose load had not finished.

The servers' stages say where a commit's time goes. These are means, in ms.

| run | prepare | order | waiting for the write before | the log's write | apply |
| --- | --- | --- | --- | --- | --- |
| 500 machines | 0.2 | 0.5 | 509 | 558 | 0.3 |
| the cell, with skew | 0.2 | 0.4 | 62 | 104 | 1.3 |
| the cell, with no skew | 0.2 | 0.6 | 80 | 139 | 1.3 |
| the cell, with one database in use | 0.2 | 10 | 7 | 13 | 4.1 |
| 12 machines of one core, 9 of them servers, at 1,500 a second | 0.2 | 0.4 | 21 | 38 | 1.4 |

## Why groups stayed down

A member that is a little late gets three kinds of further work from each of 317 servers.

- **Questions.** A call that took 100 ms started a survey, which asked every member whether it led, up to 50 times a second. The members of five groups each took over 5,000 packets a second, where a sound follower took 2,000.
- **Handshakes.** A question that took 750 ms cost its connection, and every call that found none dialled by itself. A member makes about 400 TLS handshakes a second on two cores. Its queue of 4,096 stayed full of connections whose callers had given up after a second.
- **Restarts.** A starting server tried ten times a second, and all of them need the first group. Each fetch of any server's metrics also read the last backup's record there, from the leader and then from all three members.

The first group came back within 40 s once a firewall let in only 40 new connections a second, which shows the cause. That rule stayed for the run of traffic, and the group fell behind again all the same.
Seven cells' monitors were also late to start, but that was the rig's fault: it lacked `ceph-kvstore-tool`.

Now all calls to a member share one dial, which outlasts them. A late call only has its connection probed, with a time limit that doubles up to 8 s (`store/src/etcd/connection.rs`).
Each answer that shows the leader to be alive doubles the pause between questions, up to 0.64 s. A start tries ever less often, and the metrics remember the backup for a minute.
**That has not run on 500 machines.** Its price is that a leader which hangs just after a slow spell is noticed up to a second later.

## What stands in the way

**A group is half full before anybody writes.** With no commit at all, the cell's leader used 0.4 to 0.55 of a core, and its machine as much again for 3,300 to 5,300 packets a second. Under load the group made 410 writes a second.
Every server always has one under way, so each takes the time of all the others'. `Layout::CELL_SIZE` assumes that thirty servers keep a group half busy, and that is wrong for voters of one or two cores.

These are the calls that 8 servers with 100 databases made in a second, counted from the packets on one machine.

| calls | at 1,000 transactions a second | just after | grows with |
| --- | --- | --- | --- |
| writes to the log | 229 | 0 | servers |
| a light standby's look at `next`, and its reads of the log and the manifest | 193 | 160 | databases |
| status, for the vigils | 66 | 65 | servers |
| leases | 13 | 41 | servers |
| all else | about 75 | about 55 | servers |
| packets that only acknowledge etcd's pings | 545 | 313 | all of these |

In order of what they should gain, and all untried:

1. Have a server ask for all its light standbys in one request, or have their owners call them. In the cell those were about 700 calls a second, beside the 410 writes.
2. gRPC sends a ping for each request, to size its window, and the answers are half of all packets. etcd has no flag for it. A client could hold its answer back until a write is large.
3. One status call in a second or two would do for a server's two vigils.
4. Spread reads over the followers, which are half idle, or make cells of 10 to 15 servers where voters are small.
5. Take names, admins' actions and starts off the first group, or give that group no databases in a large fleet. 150 loaders that opened and set their databases at once were too much for it, even with the firewall's rule.

## The cell again, with relays

This is a76cde2e with `PAGEFOLD_RELAYS=auto`, on other machines of the same size. It has the cures above, and the first forms of relays, of the commit's shorter way and of background work that yields. So no row shows one change's gain.

| offered | served | reads: typical; slowest 1%, ms | writes | the log's write, ms | where the time went |
| --- | --- | --- | --- | --- | --- |
| 7,300 with skew | 7,290 | 4.6; 29 | 123; 467 | 78 | etcd's leader is still full. |
| 7,300 with no skew | 7,296 | 6.4; 3,080 | **451; 4,522** | 248 | The same, and twice as bad as before. Why is not known. |
| 5,900 on one database, 90 s | 5,890 | 9.3; 619 | 53; 1,049 | 12 | Four poor seconds, most of them at moves. |
| the same in a third cell, 100 s, with 15 relays | 5,898 | 12; 58 | 69; 301 | | One move cost a second. Other seconds had a slowest 1% of about 45 and 180 ms. |
| 12,000 on one database, four runs | 5,200 to 7,800 | | | 17 | Writers waited 53 ms to be admitted at the owner, and 46 for their turns. Its machine was 39% idle. |

**Relays let a small owner carry the busiest database, which it could not before.** The limits at these round trips are 45 to 65 ms for reads and 180 to 260 for writes, and the writes miss theirs.
The planner also moved that database ten times in eight minutes, each time to a machine that only looked larger. One relay was paused and another killed in the run with 15, and no second shows it. The kill that was meant for the owner came after a move, and missed it.

**One check found 31 bookings fewer than had been acknowledged,** after the first run at 12,000. The rig had let each machine begin its check as soon as its own run ended. The machine that checked that database began a second
before the last of the others had finished, and about 60 commits were acknowledged in that time. That would explain it, but the cluster was gone before it could be checked again, so it is not proved.
A new cell then took three such runs and the one with faults, with ten moves. Each was checked after all had ended, and every count was exact. So were three checks that began at once.
