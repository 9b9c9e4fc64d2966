# Comparing with PostgreSQL

A team that outgrows one SQLite file would otherwise move to PostgreSQL, so that is the system to keep up with. A study had
compared the two with C drivers that are not in this repository. We wanted a comparison that anyone can repeat with one command,
and that a PostgreSQL expert would accept. [benchmarks/workloads/README.md](../benchmarks/workloads/README.md#postgresql) says how to run it.

## One workload, and not a twin

A second copy of Quayline's transactions could drift from the first. So the benchmark's connection is either SQLite's or
PostgreSQL's, and the same functions send the same text to both. Only two things are translated: `?` becomes `$1`, and a NULL id
becomes `DEFAULT`. The rows are generated in SQLite and copied, in the order in which they came, into tables that already have
their indexes. Retries, timing, histograms and invariants are the same code.

[standard-workloads.md](standard-workloads.md) extends this to other schemas and to `READ COMMITTED`.

The driver is the `postgres` crate, which is pure Rust, so the program needs no libpq. We did not put it behind a cargo feature,
because code that the usual build leaves out is not linted or tested either.

## What is done for PostgreSQL

| | why |
| --- | --- |
| a primary and two standbys, of which any one must sync | It is the same two of three that etcd waits for. |
| `SERIALIZABLE` | It is what Pagefold gives. The study found `READ COMMITTED` up to half as fast again. |
| more predicate locks for each page and transaction | Otherwise row locks are soon promoted to page locks, which abort transactions that share no row. |
| fill factors of 70 and 90 on the tables that are updated | A new version of a row then stays on its page, and no index changes. |
| no sequential scans | A scan of a small table makes a serializable transaction conflict with every change to it. |
| a look for deadlocks after 100 ms, and vacuums that start sooner and run faster | The defaults of a second and a minute are long beside our runs. |
| 4 GB of buffers, rare checkpoints, a compressed log, no JIT | The data stays in memory, and short statements never pay for compiling. |
| `VACUUM (FREEZE, ANALYZE)` and a checkpoint after loading | The run does none of the load's work. |
| no log of errors | Each serialization failure would be a line. |

It has no failover and keeps no history, which saves it work. It has no connection pool, and statements are not pipelined, as in
most applications. Its CPU time is that of the three servers with all their children.

## A round trip on every link

The kernel's `netem` would be the obvious tool, but the kernel of the machines that we measure on lacks it. The benchmark's relay
delayed only clients, and only on the way back. That is wrong for etcd, whose members send both a request and its answer on the way
back of two different connections, and so would see two round trips. `scripts/far` therefore has the firewall send every connection
through the relay, which then holds each direction for half the time.

The relay's own connections come from 127.0.0.2, by which the firewall knows them. Our first try hung for that reason: `initdb`
trusts only 127.0.0.1.

PostgreSQL pays a round trip for each statement, so a relay that falls behind would flatter Pagefold. It has a quarter of the cores
to itself for that reason.

## Is it as fast as the study's C driver?

Under `scripts/far` with a round trip of 24 ms, one writer's `book` took 161 ms. That is seven round trips: `BEGIN`, four
statements, `COMMIT` and the standby's answer. So the driver adds none.

We also ran both drivers in turn on the same three servers, with 16 writers, 20 MB and no delay, for 2 s each. The C driver made
3,007, 2,784 and 2,968 commits a second with 1.5 to 1.9% aborts. Ours, in a debug build, made 2,306, 2,988 and 2,650 with 1.4 to
1.7%. The machine was overloaded, so that rules out only a large difference.
