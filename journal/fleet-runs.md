# Runs on separate machines

4,000 databases and 600 GB carried 80,000 transactions a second for ten minutes on 114 small machines. **A run on 550
[failed](#the-run-on-550-machines-failed), and nothing has been run on 1,000.** [benchmarks/workloads/README.md](../benchmarks/workloads/README.md#driving-from-many-machines) has the commands, and
[journal/fleet.md](fleet.md) what broke on the way. Runs on one machine are in [benchmarks.md](benchmark-runs.md).

| | |
| --- | --- |
| machines | Virtual, with 4 cores and 16 GB each. Their speed differs by up to a factor of two. |
| network | About 2 ms a round trip, through a tunnel that costs each machine about as much processor time again as its page server does. That cost is in no figure here. |
| 64 for storage | `pagefold node --insecure`: a page server, an S3 gateway and an OSD on each, 8 etcd groups, 3 monitors. Three copies, fsync and folding; nothing was old enough to collect. |
| caches | 1 GiB of memory for each server, an eighth of its data, and 7 GB of disk, which holds all of its packs. |
| 50 for applications | 6 processes each, with `PAGEFOLD_CACHE=128MB`, 64 threads and 256 idle connections. |
| data | Generated afresh for each database: 600 GB nominal, 539 GB of files. The cluster came up in 20 s, and was loaded in 3 minutes. |

## Ten minutes at the peak

![Throughput and latency in each second](fleet.svg)

| run, with 80,000 offered | commit | committed a second | aborts | read p50 / p99 ms | write p50 / p99 / longest ms |
| --- | --- | --- | --- | --- | --- |
| 45 s | b27b391 | collapsed | | | |
| 55 s | c3bea5d | 39,874 | 23% | 3,785 / 29,622 | 4,424 / 56,361 / 68,682 |
| 40 s | 1f28704 | 78,617 | 0.12% | 2.8 / 11.1 | 16 / 42 / 2,195 |
| **600 s** | 1f28704 | **78,649** | **0.11%** | **2.7 / 8.8** | **15 / 39 / 4,686** |
| 140 s with two faults, 128 threads | c71b385 | 78,721 | 0.21% | 2.9 / 18 | 16 / 477 / 9,896 |

That is all of the offered load, since about 1,350 a second find nothing to pay or cancel. The first two runs had client
caches of 64 MB, 96 threads and a short warm-up with no ramp. Afterwards all 4,000 databases passed `integrity_check` and the
workload's rules, and each had gained exactly the bookings acknowledged in every run but the first, whose drivers died.

In 34 of the 600 seconds the writes' p99 was over 200 ms. Many of those are 52 s apart, which points to one busy
database's folding; that was not confirmed.

| for each transaction, over the ten minutes | |
| --- | --- |
| server side | 526 µs: page servers 274, etcd 199, Ceph 53. That is 41 cores, or 1,900 transactions a second for each. |
| client | 549 µs, SQLite included |
| round trips | 2.6 |
| bytes | 495 sent, 23,500 received |

## Losing a machine

![Throughput and latency through two faults](fleet-faults.svg)

A machine with a server, an OSD and an etcd member lost power at 25 s, and came back at 55. Another, with a server and an OSD,
was cut off from 90 to 115 s. Red is their 158 databases, and blue the rest. No commit was lost or in doubt.

- Their own databases waited up to 6 s and 10 s. A new owner reads packs, and Ceph takes seconds to give up on an OSD.
- The others kept their throughput. Their reads' p99 stayed near 12 ms, except for a few seconds after each fault, when it
  reached 0.7 and 1.7 s.
- **Their writes' p99 was not steady,** with or without a fault: it is 45 ms in quiet stretches, and up to 2.4 s. The likely
  cause is the busiest database, which has 7% of all writes and no room to spare (below).

## The run on 550 machines failed

The first release, 918622f, was given the same 4,000 databases and 600 GB on a larger fleet of smaller machines: 3 for monitors, 43 with
four cores for servers and 13 etcd groups, 282 with one core for a server, a gateway and an OSD each, and 200 with one core for applications.
Another 22 were left out for their broken links. All OSDs were one Ceph. A round trip took 1.3 ms, through a tunnel that used much of a busy
machine's one core. Each figure is from one run.

**The cluster hardly came up.** The first try was still unhealthy after 14 minutes. Two machines that reached only some of their peers
reported sound OSDs as failed, supervisors restarted OSDs 636 times, and `status` did not point to the two. Without them it took 206 s, and
a gateway that had hung was killed by hand. The data then loaded in 387 s with no error.

**It did not carry the peak.** Placement took no account of a machine's size, and gave 15 of the 16 busiest databases to owners with one core.

| offered a second | help that it got | committed a second | aborts | write p99 |
| --- | --- | --- | --- | --- |
| 80,000 | **none** | **1,006** | 75% | 36 s |
| 80,000 | the busiest 16 databases were moved to larger machines by hand | 6,495 | 10% | 46 s |
| 80,000 | the same, and applications dropped requests after 1 s | 73,595 | 12% | 1.9 s |
| 80,000 | the busiest 120 were moved, some to owners with cold caches | 8,841 | 45% | 74 s |
| 40,000 | the busiest 16 were moved | 38,866 | 1.8% | 5.3 s |
| 40,000 | the busiest 120 were moved, and ten machines were lost meanwhile | 39,223 | 0.33% | 181 ms |

**Ceph did not recover from a fault.** Ten machines lost power and their network for 55 s. Their databases waited up to 18 s, and some until the
machines were back. Some links stayed broken, and seven minutes later about 1,000 placement groups were inactive and their number was growing.
Those ten machines held all three copies of one placement group, so their destruction would have lost packs.

Of 3,988 databases that were checked, none had lost an acknowledged booking. One failed `integrity_check`. That was probably a read that timed
out, but the text was not kept, so it is not confirmed.

[Cells and racks](cells.md) came of this run, and the next section tries them on 60 machines. **The run itself has not been repeated,**
so nothing shows that a later release carries this load on such a fleet.

## Losing a rack, and broken links

Sixty storage machines in six racks, 54 of them with one core, made two cells. They ran with TLS and tokens, by [scripts/fleet](../scripts/fleet),
with a round trip of 2 ms. The cluster was healthy 18 s after it was started. It held 400 databases and 5 GB, and was offered 5,000
transactions a second with random keys, which is a light load. Each line is one run of about a minute, and every check passed.

| fault | committed a second | aborts | write p99 / longest ms | afterwards |
| --- | --- | --- | --- | --- |
| a rack loses power and its network, with a monitor and a member of the first etcd group | 4,911 | 0.08% | 3,064 / 14,483 | all was checked without the rack, and the cluster was healthy 10 s after its return |
| two machines each lose their links to two racks | 4,914 | 0.01% | 23 / 268 | they withdrew after 10 s, `status` named those two alone, and no other node was restarted |

**The aim that a lost rack stalls no database for over 5 s was missed.** Nothing finished for two to three seconds, probably because every application
thread was waiting for the lost machines. The rate was back after four, but some writes waited up to 14 s, counting their time in the application's
queue. What those waited for was not found.

## Growing

Each storage machine got 50 databases, and a fixed number of threads ran back to back. One run of 25 s each, on c71b385.

| machines | etcd groups | threads | committed a second | for each server-side core | the busiest database's part |
| --- | --- | --- | --- | --- | --- |
| 4 | 1 | 420 | 25,390 | 4,180 | about 3,400 |
| 8 | 1 | 840 | 35,001 | 3,680 | about 4,000 |
| 16 | 2 | 1,680 | 59,132 | 3,610 | about 5,900 |
| 32 | 4 | 2,100 | 54,049 | 2,170 | about 4,700 |
| 64 | 8 | 3,600 | 69,483 | 1,560 | about 5,100 |

**Four times the servers carried 2.3 times the load, where the aim was 3.4.** The last column is worked out from Zipf's law, and
levels off. So the busiest database saturates first: at this round trip it takes 5,000 to 6,000 transactions a second, and
threads that run back to back all end up waiting for it. At 64 machines, every machine still had a core or more idle.

So on 1,000 machines this traffic would still stop a little above 80,000 a second. More machines hold more data and more
databases, and only a shorter round trip makes the busiest one faster. They are also less efficient when lightly loaded, because
a write to etcd costs the same however few commits it carries. What one server costs does not grow with their number, up to
1,000 processes on one machine ([journal/many-servers.md](many-servers.md)).

All checks passed, except that 38 inserts in the run with 8 machines failed on a duplicate key: see the journal.

## The busiest database alone

`hot`, with four writers on each of 50 machines. Three runs of 10 s on c71b385, all checked.

| keys | commits a second | aborts | p99 ms | one writer, on 50 MB |
| --- | --- | --- | --- | --- |
| random | 3,586, 3,551, 3,412 | 3.0% | 151 to 169 | 101 |
| serial | 242, 250, 268 | 1.2 to 2.8% | 1,851 to 2,032 | 179 |

No writer made less than 84% of the mean with random keys, or 46% with serial ones.

**With serial keys** the fleet committed 76,974 transactions a second, but only 17,041 of about 18,650 writes: 91%. The busiest
few databases can't take their bookings, so this needs an application that gives up (`--deadline 1s --busy-timeout 500`). 15.5% of
write attempts were refused, and the writes' p99 was 1.2 s; the reads' stayed at 12 ms. That is one run of 30 s on databases a
tenth of the size. Its answers were checked, but not the databases afterwards.

## Power loss, and an hour of writing

`pagefold-audit watch` recorded clients while seven machines lost power, singly and all at once, were paused or cut off, or had
their disks filled. Every promise was kept.

| commit | faults | transactions | acknowledged writes | longest stall |
| --- | --- | --- | --- | --- |
| 5b60a04 | power of one twice, and of all three times; a cut; a pause | 706,643 | 164,442 | 4.7 s for one machine, 25 s for all |
| 387ca2a | two full disks, one after the other | 620,295 | 144,928 | 0.44 s |
| e4ec373 | as the first, with a one-way cut, on 2 cores each | 548,521 | 113,210 | 5.9 s for one machine, 22 s for all |

`hot` ran for an hour against `cluster up` on one 8-core machine, with five minutes of history (ea066e6). It made 16.8 million
commits, 4,659 a second, with 2.4% aborts and a p99 of 160 ms, and passed its checks. Each etcd member's folder stayed under
480 MB, and its database at 114 MB. The server, with a cache of 1 GiB, reached 1.8 GB, and 2.5 GB during the final check.

## 270 machines, on 23cab19

There were 240 storage machines in six racks and eight cells, 216 of them with one core, and thirty more for 90 processes of 64 threads. They had TLS and tokens,
1,200 databases of up to 10 MB with `AUTOINCREMENT`, and a round trip of about 2 ms. Each figure is from one run.

| step | result |
| --- | --- |
| coming up | healthy within a minute |
| 30 s at 8,400 a second | all carried, with 0.08% aborts, and p99s of 58 ms for reads and 139 for writes |
| a rack of 40 off for 33 s | the rate held, with stalls of 3 to 6 s; **the whole fleet fell to nothing** soon after the rack's return |
| the check after that | all 1,200 databases held what was acknowledged |
| 80 s at 9,000 a second, with no fault | **it collapsed again,** and carried 4,010 a second with a p99 of 51 s; not checked afterwards |

The busiest database was on a machine with one core, and stalled. Thousands of waiting threads then each probed it and asked for routes, and followed it to its next owners.
