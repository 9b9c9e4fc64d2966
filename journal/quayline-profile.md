# Where the busiest database's time goes

Two measurements of one commit disagreed. A study had `hot` at 6,200 to 7,500 commits a second, and short runs of `pagefold bench` gave
about 4,000, with a p99 of 0.5 to 1.9 s. That looked like stalls, so we looked for them before we changed anything.

All figures are of commit f2818cd on a quiet 32-core virtual machine: 200 writers, three replicas with fsync, packs in a folder, and 1 ms on
every link. A quarter of the cores make that delay. Unless several runs are shown, there was one, of 6 to 10 s.

## There were no stalls

The longest time without a commit was 70 ms. A probe's `fdatasync` took 7 ms at worst, and etcd's own 0.9 ms on average. With all data in
memory the rate rose by only 6%. The difference had three other causes.

**The short runs had a smaller database,** of 50 MB. Its busiest resource takes a larger share of the bookings, which queue for its slots.
Only the transactions that touch slots were slow:

| | commits/s | p99 of `book`, ms | of `edit` |
| --- | --- | --- | --- |
| 50 MB | 3,971 | 594 | 54 |
| 200 MB | 5,826 | 97 | 58 |

**New processes start slowly with `RETURNING`.** In `returning`, the first four seconds made 94, 96, 109 and 236 commits, and the sixth 6,930
with a p99 of 41 ms. So two seconds of warming are too few there. `hot` needs one.

**The two relays differ.** The one in `scripts/far` sleeps between packets, and waking a virtual processor is slow. The study's spins. Both
take 1 ms for an exchange on an idle machine, but under load ours adds about 0.3 ms. That costs PostgreSQL more than it costs us:

| commits/s | Pagefold | PostgreSQL, `SERIALIZABLE` |
| --- | --- | --- |
| the relay of `scripts/far` | 5,826, 6,816 | 7,133 |
| a relay that spins | 7,118 to 7,572 (five runs) | 9,790 |

## A commit's 26 ms

With the spinning relay, and timers built into both sides:

| | for each commit | ms in all |
| --- | --- | --- |
| beginning | 1.1 round trips | 2.3 |
| locks and pages for statements | 2.3 round trips, of which one in fifty waits for a lock | 6.5 |
| fetching the neighbours of a leaf that SQLite splits | 0.3 round trips | about 0.7 |
| the commit: on its way there and back | | 2.6 |
| waiting for the write before its own to end, and to be settled | | about 4.5 |
| its own write to etcd, of 40 commits and 37 KB | | 5.7 |
| settling the 40, and answering them one by one | | about 2.4 |
| the client's own work | | 1.2 |

An exchange takes over 2 ms although the network takes 1 and the owner 0.1. The six threads that read sockets are 73% busy, and answers go out in
bursts of 40, so requests queue in the sockets. **A third of those threads' time is spent spinning for the owner's lock.**

## Why etcd takes 6 ms

Two round trips and a follower's `fdatasync` are 3 ms. A write of six commits on a machine that is three quarters idle takes 3.9. The rest is waiting for a
processor: a write passes through some twenty of etcd's threads in turn, and they stand in the kernel's run queues for longer than they run
(85% of a core against 63%, in the leader). At a priority of -15 a write took 4.9 ms, and `hot` made 8,104. We did not keep that, since it
needs root and would help PostgreSQL too. With `GOMAXPROCS=2` in place of 4 it took 6.1.

## Processor time

Of 2,190 µs for a commit, clients take 1,215, the threads that read sockets 580, the servers' other threads 210 and etcd 180.
The client's profile is flat. Each of 200 processes wakes 4.7 times for a commit, and finds the processor's caches cold each time.
Its largest parts are the dry run (14%), the kernel's sockets (13%), `malloc` (12%), the two comparisons of pages (11%) and keeping the cache current (4%).
