# Why the fleet stalls, and what more or fewer threads gain

## The stalls

`fleet` with 400 databases at 19,200 a second was sampled every 2 s on a quiet machine of 32 cores, with Ceph, at 83bd2719.

| read p99, ms | cores in the kernel, at most | client; server; etcd, µs |
| ---: | ---: | --- |
| 6,226 | 15 | 983; 354; 100 |
| 50 | 9 | 774; 376; 142 |
| 442 | 9 | 805; 376; 126 |

The first guesses were folds, moves of databases and Ceph. No database moved, Ceph took under two cores, and pages were found in 0.1 to 0.3 ms.
The machine is short of processors: the load takes 25 to 28 cores. While it warms up, the machine takes 300,000 to 450,000 page faults a second, and the backlog of that time
lasts into the measurement. The first run on a new virtual machine was the worst in both series that used new data, presumably since its host supplies the memory only then.
[client-path.md](client-path.md) has what was done about the clients' memory.

## Threads and paces

Commit fa74dc11 has switches for these, and is not applied. Each has two runs on new data, with packs in a folder. `fleet` offered 16,000 a second, and `hot` had 1 ms on every link.
The machine got faster throughout, so compare the second runs.

| | `fleet`: server + etcd, µs | `hot`, commits a second |
| --- | --- | --- |
| as it is, with 8 reactors | 551 + 187; 549 + 216 | 7,508; 8,106 |
| 3 reactors | 532 + 172; 528 + 225 | 5,630; 7,581 |
| 2 reactors | 537 + 205; 526 + 209, both seconds behind | |
| 2 shared threads in place of 32 | 566 + 207; 540 + 234 | 7,484; 8,159 |
| a write every 15 ms, and digests every 500 | 549 + 170; 544 + 201 | |
| one write to the log at a time | | 7,932; 8,092 |
| a further write after 2.5 ms | | 7,333; 7,782 |
| `GOMAXPROCS=2`, and no memory given back | 587 + 169; 563 + 181 | 7,898; 8,195 |

We had expected a fifth from fewer, busier reactors, and they give 4%. So moving connections between reactors by load was not built.
Only etcd's share moved, by 7 to 16%, and nothing was adopted: two threads would halve what a busy group can use.

The first series ran every setting on the same data, and was worthless for that. It showed something else. Each run began with a cold server over a longer history,
and `hot` fell from 5,858 to 1,787 a second in 14 runs, as the server's time rose from 1,117 to 3,097 µs. That was before [fresh images](layers-by-range.md), and has not been repeated.

## What is left

The server's profile is flat. In `hot`, ordering takes 14%, the precheck 11%, finding a statement's pages 10%, sending 9%, the standby 7%, digests 6% and page faults 6%.
In `fleet`, cold pages take 19% and sending 17%. A ranged read of a folder wakes other threads for 5%.
