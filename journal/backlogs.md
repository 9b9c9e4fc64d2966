# One database's backlog, and the backlog after a failover

Unless a figure says otherwise, it is from a shared host with a load of 100 to 900 on 32 cores. Each is one run, and only runs that were side by side can be compared.

## Readers waited with the writers

In [the rehearsals](rehearsals.md#where-the-time-goes) the busiest database's writers fell behind, and the whole fleet then ran at a third of its load. Its reads were slow too, though relays had time for them.
The owner refused only writers, but a refusal narrowed the process's one gate for that database. Each writer inside kept its place for up to 0.3 s, and the readers stood behind them.

Readers now have their own gate. The admission queue also counts and tells the two apart, so a reader enters at once beside a line of writers.

`pagefold bench fleet --databases 40 --mb 0.5 --skew 1.3 --keys autoincrement --app-ms 200 --rate 1200 --processes 12 --threads 64` makes the busiest database's writers fall behind. The old code is d4e1351d.

| before; after | served a second | busy errors of readers | the median read of the busiest, ms |
| --- | --- | --- | --- |
| first pair | 823; 1,101 | 386; 0 | 2,572; 154 |
| second pair | 612; 675 | 293; 134 | 7,340; 3,572 |
| a pair at 1,500 a second, which the host starved | 127; 142 | 829; 182 | 19,661; 12,780 |

One cell of real machines had 368 and 420 such errors in two runs before, and none in three with this and other changes. In one of those, processes with threads to spare read the overloaded database in 11 ms at the median, and wrote it in 602.

In `scripts/bench-overload`'s setting, at 9,000 a second and a busy timeout of 0.1 s, four pairs had a goodput of 1,700 to 3,200 before and 2,700 to 7,200 after. The other databases got 93 to 101% of their load before, and 61 to 94% after, so two gates may cost them something.
One run on an idle machine kept only 0.59 of its best goodput with that timeout, and 1.09 with 5 s. It had no control.

## A pool that never gives up

**That only puts off the moment at which one database has all threads.** If each thread keeps its request until it commits, and the database commits half of what it is sent, the process ends up at half of its load. No refusal changes that.
The client [already stops refusing early](waiting.md) when its threads come straight back.

The workload offers its requests whether or not earlier ones have finished, and a driver with 64 threads does not. So three changes to the driver were weighed. None changes when a request is due.

| option | outcome |
| --- | --- |
| A thread does not sleep through a retry's pause. | Not built. Early refusals would then free threads, but every write of the backlog would be refused some 15 times a second. By that count most attempts would be aborts. |
| 512 or 1,024 threads | 310 a second with the new code and 345 with the old, of 1,200, and I/O errors in both. A waiting thread wakes 25 to 100 times a second, and the host had no time for thousands. |
| `--threads 192 --threads-per-database 64` | Built, and off by default. Each database gets as many writes at once as before, and the rest wait without a thread. They count from when they were due, even if the run ends first. |

**The last has shown no gain yet.** One pair served 1,085 with the old code and 1,036 with the new, and a second collapsed to 226 and 223, with I/O errors. Only an idle host, or real machines, can tell.

`scripts/fleet report` now gives the busiest database, the next nine and the rest apart.

## A paused owner with seven relays

`scripts/bench-relays` ran at 5,900 a second on an idle machine, with 100 MB and a record of every request. Before the changes below, the longest write took 3.9 and 1.8 s with eight threads in each process, and 1.4 s with two.
The host withheld 33 to 81 core-seconds in each run, and most in the slowest.

| seconds after the pause | what the record showed |
| --- | --- |
| until 0.55 to 0.8 | The lease ran out. The clients' 18 cores were 75 to 90% busy, and the relays half, with nothing served. |
| 0.6 to 0.9 | The standby took over. |
| the next 0.3 to 0.4 | It answered some 900 reads itself, which waited 40 to 105 ms to be admitted. Writes ran at a fifth of their rate or less. |
| until 1.8, or beyond 4 | The backlog drained, with the owner's core full. |

| cause | change |
| --- | --- |
| The standby is a relay, and stays on the list for 0.2 to 0.4 s as the owner. It was the first to serve again, so two processes in seven brought it their whole backlog. | A process ranks a relay last once that turns out to be the owner. With only two relays it is still used. |
| Each process asked both of its relays every 10 ms at first, from a new thread each time, and that woke all who waited. Those also woke every 10 ms. | One thread goes on asking, at pauses that double from 10 to 60 ms. The others wake when it has news, or after 40 ms. |

With the first change alone, on a quieter host, the longest write took **1.7 and 1.9 s with eight threads, and 1.3 s with two.** That is within the earlier runs' spread, so it shows no gain, and **eight threads still miss the 1.5 s.**
The second has only one small pair, with four relays at 1,500 a second on the shared host: 1.12 s before, and 1.01 s after.

The grace period was left alone. To count it from the last renewal, and not from the suspicion, would save 0.14 s, and would take as much from the time for which a host may freeze a healthy owner.

## A crowd of new clients

A newcomer's first transaction only reads the schema. Its next ones stand in line with the older clients, also at relays, and those waited up to 2.8 s for a read. So the commit "Count a process as new for more than its first transaction"
kept a connection in the newcomers' line for 32 transactions, and took in only two of them in a round.

**It gained nothing, and was taken out.** Beside 5,000 new clients the longest wait was 8.3 and 36 s with it, and 6.3 and 23 s without, on a host that starved both. After a failover it would also have counted every client as new.

The guess was wrong. Admission took 50 ms on average, while for three seconds next to nothing was answered at all. The likely cause is the connections themselves, of which a reactor takes any number in one round.
Once a round lasts a second, older clients dial anew and relays close their trunks, and all of those then wait behind the crowd. A bound on the connections that begin in a round is the next thing to try. It must be measured against failovers too.
