# Benchmark runs, release by release

[docs/benchmarks.md](../docs/benchmarks.md) has the current figures. This page has the comparisons between commits, newest first.

## 0.2.0 as a whole

The manual's figures are of 6edebf71, but for the run at 21 GB, which is of d4e1351d. Later fixes were not measured. Both it and aebd363 were built by their own `scripts/build-optimized`, with [a profile that applies](optimized-builds.md#a-profile-that-was-ignored).
918622f was a plain build, under its own driver. The host withheld 0.3 to 104 s of processor time in each series, of two to seven minutes. 60 GB of memory were touched beforehand, since new memory seemed to bring such waits.

Misses come first. A figure is a median of three, unless it says otherwise.

| | goal | measured |
| --- | --- | --- |
| `hot`, of `READ COMMITTED` | 1.1 | **1.02** |
| its serial time, µs | 50 | **52**: 50, 52 and 54, at 11,150, 10,670 and 9,671 a second under `scripts/bench-commit` |
| `fleet`'s server side, of aebd363's | 0.75 | **1.08** |
| the owner's core at 5,900 a second | 60% | **64%** |
| the longest write when that owner is paused, s | 1.5 | **3.9** |
| faults within their bounds, one run | 15 of 18 | **11**, and one did not end |
| served in overload, one run at twice the best and not three times | 0.85 | 0.91, but **0.37** with a busy timeout of 100 ms |
| the longest write when the owner is killed, s | 1.5 | 0.68 |
| the longest read when a relay is killed; paused, ms | 100 | 32; 88 |
| one database on eight cores, within the limits | 5,900 | met, in runs of only 6 s |
| `hot` with `AUTOINCREMENT`, of aebd363's, at 50 MB | 1.4 | 1.47 |
| `light`, a second | 18,000 | 20,105, 21,226 and **8,870**. We don't know what slowed the third. |
| `saas-queues`, of `READ COMMITTED` | 0.6 | 1.57, or 1.01 of its trial |
| the longest wait with no fault, one run of 265 s and not 600, s | 0.25 | 0.23 |
| Django with ids for each table, of PostgreSQL | 0.8 | 0.88 and 0.90 |
| busy among 200 processes, one run | 0.5% | 0.29 and 0.37% |
| `bench-orders --through loop` | 570 | 948 |
| no setting: busy at 4 requests a second, one run of 265 s | 0.3% | 0.09 and 0% |
| no setting: busy bookings; in new processes | 1%; 6% | 0.52%, but 1.71 once; 4.0% at most |
| the longest write beside `DROP INDEX`, one run, s | 1 | 0.037 |
| the gateway: µs added; reads a second | 500; 20,000 | 242; 27,532 |

The paused owner cost about the whole pause in all three runs, where [earlier ones](backlogs.md#a-paused-owner-with-seven-relays) had 1.3 to 1.9 s. Those had a fixed number of relays and a new cluster. These let the planner choose, and each came some 15 s after a killed owner. The cause was not looked for.

The faults came from an outside driver, as in [slow-parts.md](slow-parts.md), at 2,300 a second on three machines of one core. They ran in two halves, beside the steady run, the quiet sites, the overload and the index, each on cores of its own but on one disk.

| the longest wait, s | |
| --- | --- |
| within bounds | killed owner 0.48; one hog 0.25; four 0.21; killed leader 0.41; paused leader 0.74; its disk at 1 s 0.54; paused OSD 0.39; paused S3 gateway 0.08; lost packets 0.98; surge 0.82; crowd 0.47 |
| over 1 s | paused owner 1.23; deaf 1.02; mute 1.33; deaf machine 1.21; the leader's disk at 100 ms 1.83; a replaced machine 1.12 |

**The rolling restart had printed nothing when its half was stopped at 425 s.** The other half had ended at 273 s, so it may have hung. That half's answers were therefore not replayed. The other's and the steady run's were, with none wrong.

Not measured on this commit: anything at 11 GB, whose generator ran out of time; the bytes that a batch keeps; the fill of pages; relays for 300 s; and aborts in the other scenarios and generated mixes.

## The manual's figures before that

The figures are of a build from before 0.1.0, unless a later one is named. [The journal](benchmark-runs.md) names the commits. Except in the last section, clients and servers shared one virtual machine with 32 cores and 128 GiB. Each database had three replicas, with fsync.
A round trip of 1 ms was added to every link, except in `fleet`. PostgreSQL has the number of clients with which it did best.

The runs are short and vary, so each is shown. A p99 is the time within which 99% of requests ended, with their waits and retries. An abort is an attempt
that got a busy error and had to be run again.

### One busy database, beside PostgreSQL

In `hot`, 200 processes make, pay, edit and cancel bookings in one database of 200 MB, with no pause. The others are [standard workloads](../benchmarks/workloads/README.md#standard-workloads).
Pagefold gives the isolation of `SERIALIZABLE`. `READ COMMITTED` is PostgreSQL's default.

```sh
cargo build --release
optimized=$(scripts/build-optimized)/pagefold
sudo PAGEFOLD=$optimized scripts/bench-standard hot --seconds 6 --trial 1.5
sudo PAGEFOLD=$optimized scripts/bench-standard "saas-queues --ids=loose" --seconds 3 --trial 1.5
sudo scripts/bench-standard "tpcc-rowids --ids=ordered" saas sysbench --seconds 3 --warmup 4 --trial 0.7
```

| commits a second | Pagefold | its most aborts | `READ COMMITTED` | `SERIALIZABLE` |
| --- | --- | --- | --- | --- |
| `hot` | 12,412, 12,604, 13,267 | 0.0% | 12,308, 12,537, 12,207 | 10,238, 10,505, 10,640 |
| `saas-queues`, with loose ids | 10,875, 11,419, 11,396 | 0.0% | 8,806, 9,399, 8,912 | 3,725, 3,044, 2,145 |
| `tpcc-rowids`, with ordered ids | 1,011, 1,125, 1,209 | 1.5% | 1,009, 1,015, 966 | 676, 704, 703 |
| `saas` | 1,603, 1,593, 1,593 | 0.0% | 7,393, 7,465, 7,106 | 2,193, 2,147, 2,198 |
| `sysbench` | 300, 312, 316 | 8.4% | 3,841, 4,062, 3,986 | 177, 176, 179 |

The first two rows are of a later build, made with a profile as the packages are. A plain build makes a tenth less in `hot`. The clients of both systems share one layout of addresses.
A lone writer of `hot` makes about 100 commits a second. With `--beside-leader`, which has no delay between the owner and etcd's leader, 200 made 13,075, 13,040 and 13,439 beside `READ COMMITTED`'s 12,635, 12,434 and 12,844.

**PostgreSQL's default level is faster in `saas` and `sysbench`,** by up to 13 times. Some [other mixes](../benchmarks/workloads/README.md#other-mixes) do worse with 200 clients than with 16, and
those with a full-text index can lose over a third of their attempts after a plain `BEGIN`. [journal/jams.md](jams.md#where-it-stands) has those runs.

### Many databases

In `fleet`, 300 processes offer 19,200 transactions a second to 400 databases, of which a few are far busier than the rest. Three in four only read. History goes to Ceph.

```sh
target/release/pagefold bench fleet --databases 400 --mb 10 --threads 4 --rate 19200 --keys random,autoincrement
```

In ten runs, five on one cluster for each kind of key, the p99 was 3 to 4 ms for reads and 32 to 96 ms for writes. A transaction took 560 to 590 µs of the clients' processor time,
and 430 to 530 of the servers', etcd's and Ceph's. That leaves the machine little to spare: on one whose host took 8 to 18 of its cores away, every run fell behind. These runs had [a trial change of the sequencer](server-cost.md#tried-and-not-kept), which showed no gain in `hot`.

**This release costs the servers about a seventh more than 0.1.0,** for a reason that [is not known](notices-and-new-processes.md#where-it-stands). These runs had builds with a profile and packs in a folder, and counted 8 s after 8.

| | 0.1.0 | this release |
| --- | --- | --- |
| the servers' and etcd's µs | 512, 456, 425 | 522, 548, 517 |
| p99 of reads, ms | 307, 6, 4 | 9, 6, 8 |
| p99 of writes, ms | 393, 43, 46 | 38, 49, 76 |

### Orders through an ORM

With the framework's own transactions and `ids loose --exact`, Pagefold makes about three quarters of PostgreSQL's rate. These are medians of three runs of 5 s,
with 32 processes and no retries, from a later build without link-time optimization. [The journal](few-busy-errors.md#beside-postgresql) has the method.

| orders a second | Pagefold | busy | PostgreSQL |
| --- | --- | --- | --- |
| Django | 470 | 0.15% | 615 |
| SQLAlchemy's ORM | 580 | 0.03% | 746 |
| Knex | 831 | 0.10% | 1,138 |
| better-sqlite3, with a bare `BEGIN` that awaits and so takes the lock | **65** | 0% | 1,381 |

In the next table, 200 Python processes place [orders of one to five items](../benchmarks/workloads/README.md#through-real-orms) in one database, with no pause.
With a [repeatable function](../docs/frameworks.md#repeatable-functions), writers run side by side and an aborted transaction is run again. With any other function, or the middleware, they take turns under a lock.
The two ORMs ran at the same time.

```sh
sudo scripts/far scripts/bench-orders django --warmup 2 --seconds 4 --ids ordered    # or sqlalchemy, and the options in the table
```

| orders a second | options | Django | SQLAlchemy |
| --- | --- | --- | --- |
| a repeatable function | `--ids loose` | 1,172 | 763 |
| a repeatable function | `--ids ordered` | 531 | 803 |
| a repeatable function | `--ids exact` | **57, 51** | **45, 44** |
| any other function, in a later run on one server | `--through transaction` | **37** | |
| the middleware | `--through middleware` | 28 | 25 |

At most 0.5% of the attempts of repeatable functions were aborted. Exact ids make inserts into one table commit in line, which is slow when each transaction inserts a different number of rows.
[transactions.md](../docs/transactions.md#ids) says when an application can choose the others.

## What has changed since 23cab19

Two comparisons asked whether the changes of design since 23cab19 cost speed. Each alternated the two commits on a virtual machine with 32 AMD EPYC cores
that ran nothing else. Its host had other tenants, so each table starts with how long the machine's processors waited for the host's, summed over the whole
run of all the table's rows. Every run is shown, in order.

### a27292ae

The commands are those of [docs/benchmarks.md](../docs/benchmarks.md). A run took about three minutes on 23cab19, and four on a27292ae, which has more rows.
A dash is a part that was left out because its run had used up its time. No run had an I/O error or a wrong answer. Commits after a27292ae were not measured.

| | 23cab19 | a27292ae |
| --- | --- | --- |
| waits for the host, s | 269, 24, 178 | 72, 14, 202 |
| `hot` with 1 ms on every link, commits/s | 4,394, 7,947, 7,548 | 6,582, 7,540, 5,787 |
| its aborts, % | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |
| its p99, ms | 82, 44, 46 | 54, 46, 62 |
| PostgreSQL beside it, `READ COMMITTED` | 6,715, 12,524, 10,758 | 10,712, 11,148, 9,203 |
| PostgreSQL beside it, `SERIALIZABLE` | 5,732, 8,960, 9,419 | 8,942, 9,674, 5,872 |
| `hot` ÷ `READ COMMITTED` | 0.65, 0.63, 0.70 | 0.61, 0.68, 0.63 |
| `hot` ÷ `SERIALIZABLE` | 0.77, 0.89, 0.80 | 0.74, 0.78, 0.99 |
| `fleet`, carried of 19,200 a second | 15,186, 18,917, 18,125 | 18,904, 18,847, 19,939 |
| its p99 of reads, ms | 9,568, 78, 5,112 | 2,146, 10, 4,391 |
| its p99 of writes, ms | 9,634, 167, 5,177 | 2,212, 52, 4,489 |
| its aborts, % | 0.26, 0.04, 0.22 | 0.18, 0.02, 0.16 |
| its servers' CPU, µs | 536, 514, 461 | 482, 534, 460 |
| its clients' CPU, µs | 1,126, 749, 876 | 873, 762, 855 |
| Django, loose ids: orders/s (aborts, %) | 1,357, 1,579, 1,155 (0, 0, 0.01) | 1,550, 1,539, 1,169 (0, 0, 0.07) |
| SQLAlchemy, loose ids | –, 1,539, 1,181 (–, 0.03, 0.01) | 1,569, 1,545, 1,072 (0, 0, 0.48) |
| Django, exact ids | not run | 33, 75, 47 (69, 41, 58) |
| SQLAlchemy, exact ids | not run | 88, 46, – (51, 64, –) |
| Django, the middleware | no such option | 88, 86, 74 (0, 0, 0) |
| SQLAlchemy, the middleware | no such option | 90, 78, 83 (0, 0, 0) |

- **These runs show neither a gain nor a loss.** The median of `hot` is 13% lower, and in the quietest pair of runs it is 5% lower. Both lie inside
  23cab19's own range, and the ratios to PostgreSQL overlap. A loss of that size is not ruled out.
- The fleet's p99 was lower in each pair, but on both commits it rises with the host's waits, so we claim nothing for it.
- Exact ids still collapse on orders. With Django, `transaction(fn)` was slower than the middleware in every run.

### 03e92635

This earlier comparison ran `scripts/bench-orders ORM --ids IDS --seconds 6`, and `pagefold bench hot --mb 50 --packs DIR --seconds 5` with no added delay. In both
comparisons, 23cab19 retries orders in the benchmark's own loop, and the later commit uses `transaction(fn)`.

| | 23cab19 | 03e92635 |
| --- | --- | --- |
| waits for the host, s | 316, 217, 86 | 239, 114, 55 |
| Django, exact ids: orders/s (aborts, %) | 10, 43, 27 (73, 55, 68) | 37, 20, 39 (58, 66, 56) |
| Django, loose ids | 700, 701, 826 (0.6, 0.9, 0.6) | 718, 871, 1,132 (0.1, 0, 0) |
| SQLAlchemy, exact ids | 10, 8, 15 (86, 87, 76) | 42, 31, 46 (46, 52, 46) |
| SQLAlchemy, loose ids | 570, 700, 957 (0.1, 0.8, 0.2) | 691, 889, 928 (1.2, 0.8, 0.6) |
| `hot`: commits/s (aborts, %) | 3,466, 4,104, 4,872 (0.0) | 4,667, 4,323, 5,181 (0.0) |

The host was short of processors throughout, and more so for 23cab19 in each pair, which flatters 03e92635. Only SQLAlchemy with exact ids
differs by more than the spread, and it has collapsed on both.

### 23cab19 on the standard workloads

These have not been run since. They are from another such machine, with `scripts/bench-standard WORKLOAD --rounds 1 --seconds 5 --warmup 4 --trial 1`.

| commits a second | 23cab19 | aborts | PostgreSQL, `READ COMMITTED` | `SERIALIZABLE` |
| --- | --- | --- | --- | --- |
| `tpcc-rowids` | 27, 21, 31 | 46 to 63% | 948, 969, 943 | 695, 734, 666 |
| `saas` | 1,082, 1,052, 972 | 0% | 5,787, 5,606, 5,556 | 2,079, 2,195, 2,115 |
| `sysbench` | 112, 135, 131 | 26% | 4,218, 4,254, 4,103 | 220, 240, 175 |
| `smallbank` | 11,328, 11,602, 11,644 | 0% | 12,599, 12,615, 12,432 | 8,357, 8,374, 8,136 |

## Up to 23cab19

The rest of this page was the manual's page of figures.

![Commits a second with 200 writers, on the first release](hot.svg)

These are the figures from one machine. [fleet.md](fleet-runs.md) has those from separate machines, and
[benchmarks/workloads/README.md](../benchmarks/workloads/README.md) defines the scenarios. The machines are shared virtual ones, on which the same build varies by
15% or more between runs, so every run is shown, in order.

**Except in the next two sections and under [Hot rows](#hot-rows), every figure from here on is the first release's,** and so is the plot. Since then, validation by rows has doubled `hot` with a round trip, and made assigned ids as fast as
random ones. [journal/rows.md](rows.md#where-it-stands) has those runs, beside PostgreSQL's. They kept packs in a folder and not in Ceph, so
compare them with the first release's runs beside them, and not with this page.

Unless a section says otherwise, it is commit c71b385 on a quiet 32-core AMD EPYC, with `pagefold cluster up` as it comes:
three page servers, three etcd members with fsync, and Ceph, with folding on. There are three rounds, each on a new
cluster, alternating with the [baseline](baseline.md), which has no Ceph and keeps its packs in a folder. No run
had an I/O error or a wrong answer.

## What the fixes since 0f4ad6b cost

Commit 80a6aec, which has most of them, alternating with 0f4ad6b on a 32-core AMD EPYC. There are 200 writers, three replicas with fsync, packs in a folder and no added delay. Each
release has its default ids: `declared` for 0f4ad6b, and `exact` since. A run counts only 4 s, after 3 of warm-up. None had an I/O error or a wrong answer.

| `pagefold bench …` | 0f4ad6b: commits/s | aborts, % | 80a6aec: commits/s | aborts, % |
| --- | --- | --- | --- | --- |
| `hot --mb 50` | 6,006, 4,956, 6,684 | 0.01 at most | 7,524, 7,330, 5,900 | 0.01 at most |
| `hot --mb 50 --keys serial` | 6,348, 5,455, 6,589 | 0.02 at most | 5,996, 5,903, 4,679 | 0.01 at most |
| `hot --mb 50 --keys autoincrement` | 6,240, 5,508, 5,617 | 0.01 at most | 5,446, 4,485, 2,868 | 0.04 at most |
| `tpcc-rowids --mb 200` | 290, 210, 192 | 1.7, 0.5, 1.8 | **86, 79, 62** | **4.4, 10.8, 6.1** |
| `files --mb 20` | 2,473, 2,236, 2,215 | 0.9, 1.4, 1.5 | **283, 276, 293** | 3.1, 3.2, 1.5 |
| `saas --mb 20` | 725, 938, 843 | 10.6, 0, 0 | 727, 843, 754 | 1.3, 0, 0 |
| `returning --mb 5` | 452, 99, 94 | 0 | 96, 95, 50 | 0 |

- **Tables with a hidden rowid pay for exact ids.** `tpcc-rowids`, here with two warehouses, makes under two fifths of its rate, and aborts over 5%. `files` makes an eighth. We take the changed default to
  be the cause: with `ids declared`, below, `files` is as fast as it was. Choose that, or `WITHOUT ROWID`, where nothing polls by rowid.
- `hot` with `AUTOINCREMENT` was slower in every round, by 13, 19 and 49%. In the last round the machine's host was short of processors, and all three kinds of key were slower.
- `returning` was under the exclusive lock in five of its six runs, as it is while new processes warm up. So it says little.

Commit be6bc2e, with the later fixes, was measured in the same way, in runs of 5 s:

| `pagefold bench …` | 0f4ad6b: commits/s | aborts, % | be6bc2e: commits/s | aborts, % |
| --- | --- | --- | --- | --- |
| `hot --mb 50` | 8,293, 7,550, 8,311 | 0.01 at most | 7,391, 6,197, 8,077 | 0.02 at most |
| `hot --mb 50 --keys autoincrement` | 5,804, 5,913, 5,680 | 0.02 at most | 5,182, 5,300, 5,232 | 0.02 at most |
| `hot --mb 50 --on server` | 8,098, 7,950, 8,753 | 0.01 at most | 8,348, 7,802, 8,112 | 0.01 at most |
| `files --mb 20 --ids declared` | 2,096, 2,439, 2,874 | 1.9, 1.2, 0.9 | 2,370, 2,350, 2,548 | 1.3, 1.3, 1.1 |
| `returning --mb 5` | 414, 402, 388 | 0 | 402, 383, 373 | 0 |

On a cluster, `hot` was slower in every round: by 3 to 18% with random keys, and 8 to 11% with `AUTOINCREMENT`. We have not looked for which fix costs that. In three more rounds, of 71a65cc, `hot --keys serial`
aborted 0.01% at most, and `saas` 5.8, 0 and 0%, against 5.6, 0 and 4.4% on 0f4ad6b.

So was f728072, with nearly all of the fixes:

| `pagefold bench …` | 0f4ad6b: commits/s | aborts, % | f728072: commits/s | aborts, % |
| --- | --- | --- | --- | --- |
| `hot --mb 50` | 7,939, 4,708, 4,301 | 0.02 at most | 4,639, 7,387, 6,212 | 0.03 at most |
| `hot --mb 50 --keys serial` | 6,648, 4,284, 4,082 | 0.02 at most | 2,530, 4,919, 5,264 | 0.01 at most |
| `hot --mb 50 --keys autoincrement` | 5,822, 4,888, 5,066 | 0 | 2,567, 3,750, 5,126 | 0.03 at most |
| `saas --mb 20` | 1,808, 1,795, 1,902 | 4.4, 3.2, 0.04 | 394, 1,786, 1,707 | 0 |
| `returning --mb 5` | 409, 80, 80 | 0 | 201, 315, 330 | 0 |

The aborts are within the promise, but the rates say little, since the machine's host was short of processors. The six runs waited for those 4, 200 and 181 s on 0f4ad6b, and 425, 127 and 84 s on f728072.

And so was 18d3159, after the testers' bugs had been fixed:

| `pagefold bench …` | 0f4ad6b: commits/s | aborts, % | 18d3159: commits/s | aborts, % |
| --- | --- | --- | --- | --- |
| `hot --mb 50` | 4,324, 7,776, 8,061 | 0.01 at most | 5,472, 7,207, 7,776 | 0.02 at most |
| `hot --mb 50 --keys serial` | 5,319, 5,590, 6,177 | 0.01 at most | 4,979, 5,689, 5,886 | 0.01 at most |
| `hot --mb 50 --keys autoincrement` | 4,695, 5,252, 5,786 | 0.03 at most | 4,733, 5,255, 5,265 | 0.02 at most |

The host was short of processors in the first round. In the other two, 18d3159 was between 2% faster and 9% slower.

And so was d68c7c0, on a quiet host. It lacks only the last few fixes, which are for rare cases:

| `pagefold bench …` | 0f4ad6b: commits/s | aborts, % | d68c7c0: commits/s | aborts, % |
| --- | --- | --- | --- | --- |
| `hot --mb 50` | 9,605, 8,782, 8,694 | 0.01 at most | 7,353, 7,573, 7,623 | 0.01 at most |
| `hot --mb 50 --keys serial` | 6,565, 5,590, 5,562 | 0.03 at most | 5,877, 6,183, 6,032 | 0.03 at most |
| `hot --mb 50 --keys autoincrement` | 6,261, 5,215, 5,522 | 0.01 at most | 5,119, 5,054, 5,639 | 0.01 at most |
| `tpcc-rowids --mb 200` | 249, 253, 334 | 1.0, 0.6, 4.7 | **87, 125, 107** | **5.0, 13.5**, 1.8 |
| `files --mb 20` | 2,264, 2,293, 2,246 | 1.3, 1.3, 1.8 | **430, 417, 370** | 1.8, 1.6, 2.3 |
| `saas --mb 20` | 1,386, 1,496, 1,496 | 11.1, 5.3, 6.5 | 2,012, 1,597, 1,942 | 0.04, 5.4, 0.04 |
| `returning --mb 5` | 431, 374, 80 | 0 | 436, 403, 396 | 0 |

By the medians, `hot` is 14% slower with random keys, and the other two kinds are within the spread. Exact ids still cost `tpcc-rowids` and `files` most of their rate.
`tpcc-rowids` aborted over 5% in two of three runs, and `saas` in one. No run had an error or a wrong answer.

## Beside PostgreSQL, with a round trip

This section is newer than those below. It has 200 writers, 200 MB, three replicas with fsync, packs in a folder, and 1 ms on every link.

`hot` made 8,165 and 8,520 commits a second with [the changes to the owner's lock](owner-lock.md), and 6,717 and 7,176 before them. PostgreSQL at
`SERIALIZABLE` made 10,306 and 8,678 on the same two machines. These are single runs of 5 s, of builds with timers in them.

## The busiest database

The driver was an outside C program on Debian's SQLite 3.40.1, and each row gives the command that runs the same scenario.
Runs count 8 s after 2 of warm-up, or 5 s after 1 for one writer.

| `pagefold bench …` | commits/s | aborts | write p99 ms | baseline: commits/s | aborts | write p99 s |
| --- | --- | --- | --- | --- | --- | --- |
| `hot` | 6,297, 5,857, **6,009** | 2.8 to 3.0% | 87, 103, 99 | 388, 368, 369 | 95% | 3.5 to 4.0 |
| `hot --keys serial` | 611, 630, 682 | 2.2 to 2.5% | 774, 710, 665 | 295, 305, 318 | 96% | 5.0 to 5.6 |
| `hot --keys autoincrement` | 472, 507, 503 | 2.4 to 3.2% | 983, 901, 882 | 237, 299, 295 | 96 to 97% | 5.7 to 7.1 |
| `slow` | 2,972, 2,982, 3,170 | 3.0 to 3.1% | 235, 216, 198 | 126, 125, 120 | 98% | 7.5 to 7.7 |
| `peak`, reads included | 5,834, 5,776, 5,851 | 0.2 to 0.3% | 15, 13, 13 | 1,399, 1,439, 1,367 | 96% | 8.6 to 8.8 |
| `hot --begin deferred` | 5,817, 5,859, 5,234 | 3.1 to 3.3% | 470, 235, 387 | | | |
| `hot --mb 20` | 2,346, 2,186, 2,450 | 3.5 to 3.6% | 379, 363, 319 | | | |
| `hot --on file`: local SQLite, WAL, `synchronous=FULL` | 2,370, 2,738, 2,510 | 0.2 to 0.4% | 2,840, 2,966, 2,840 | | | |

One writer is the best that a global lock could do:

| `hot --processes 1` | commits/s | baseline | 200 writers make this many times as much |
| --- | --- | --- | --- |
| `--keys random` | 423, 437, 416 | 467, 442, 445 | 14.9, 13.4, 14.4 |
| `--keys serial` | 354, 363, 400 | 450, 422, 452 | 1.7, 1.7, 1.7 |
| `--keys autoincrement` | 426, 428, 369 | | 1.1, 1.2, 1.4 |

- With random keys, 200 writers commit 14 times what one does, 16 times the baseline, and 2.4 times local SQLite
  (medians; the worst round is 2.1 times).
- **One writer is slower than on the baseline,** in every round: by 5% with random keys and 19% with serial ones, or 0.1 and
  0.5 ms a commit. We have not found where that goes. Ceph runs beside only one of the two.
- The slowest writer made at least 85% of the mean with random keys, and 53% with the others. On the baseline it
  made three commits at most.
- With serial keys every booking waits for one leaf, so the limit is about twice one writer.
- All of [the checks](../benchmarks/workloads/README.md#quayline) ran after `hot` and `hot --mb 20`. The other Pagefold runs' databases got all but the
  count of bookings, at the end of each round.

The limit is the busiest leaf, which takes one commit for each write to etcd ([journal/hand-over.md](hand-over.md)).

## Many databases

```sh
pagefold bench fleet --databases 400 --mb 10 --threads 4 --rate 19200 --warmup 15 --seconds 10
```

A `pay` or `cancel` that finds nothing is not counted, so about 18,900 a second is the whole rate, and more is a backlog
being worked off. The server side is the page servers, etcd and Ceph. Every check ran. The runs of 4 MB came later, with no
baseline between them.

| | carried | aborts | read p50 / p99 ms | write p50 / p99 ms | server-side µs | a second for each core | client µs | round trips |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--mb 10` | 18,467 | 1.0% | 1,466 / **5,931** | 1,712 / **6,357** | 520 | 1,920 | 857 | 2.4 |
| | **12,711** | 1.4% | 1,597 / **7,438** | 1,917 / **10,027** | 637 | 1,570 | 729 | 2.4 |
| | 18,848 | 0.6% | 1.1 / 4.4 | 12 / 36 | 486 | 2,060 | 640 | 2.4 |
| `--mb 4` | 19,595 | 1.0% | 1.7 / **3,244** | 19 / **4,063** | 432 | 2,310 | 702 | 2.3 |
| | 18,877 | 0.9% | 0.8 / 3.6 | 10 / 82 | 419 | 2,390 | 535 | 2.3 |
| | 18,874 | 0.8% | 0.8 / 3.6 | 9 / 29 | 421 | 2,380 | 528 | 2.3 |
| baseline, `--mb 10` | 2,372 | 98% | 14,811 / 19,530 | 15,729 / 21,758 | 3,780 | 260 | 7,109 | 19.7 |
| | 1,748 | 99% | 12,517 / 19,137 | 14,221 / 21,889 | 4,303 | 230 | 8,912 | 19.7 |
| | 2,216 | 98% | 14,090 / 19,530 | 15,204 / 21,889 | 3,732 | 270 | 7,205 | 20.0 |

**Only three of the six runs met the limits on the p99,** 25 ms for reads and 100 for writes. The other three were seconds
behind, and we have not found why. In the runs that kept up, etcd took 150 to 160 µs and Ceph 6 to 10
([journal/fleet-cost.md](fleet-cost.md)).

## Cold reads

`pagefold bench cold`, with no added delay. Each case is a new process and includes opening, but for the last two. Counts
were the same in every round. [journal/prefetch.md](prefetch.md) has more cases, and times at a 1 ms round trip.

| case | round trips | KB | ms | baseline: round trips | KB | ms |
| --- | --- | --- | --- | --- | --- | --- |
| `point` | 5 | 44 | 6.7, 3.9, 7.0 | 8 | 16 | 8.2, 10.4, 10.0 |
| `scan` of 5,000 leaves | 34 | 20,390 | 166, 192, 143 | 5,087 | 20,406 | 679, 1,129, 1,004 |
| `index`: 5,000 pages through one | 53 | 21,179 | 206, 249, 238 | 5,193 | 20,832 | 519, 907, 659 |
| `index-without-rowid` | 66 | 20,626 | 383, 363, 375 | 5,102 | 20,466 | 1,008, 1,162, 1,215 |
| `values-1MB`, 20 of them | 37 | 19,629 | 121, 105, 122 | 4,896 | 19,639 | 830, 693, 960 |
| `join-computed`, which can't be predicted | 3,543 | 20,661 | 888, 986, 994 | 5,066 | 20,322 | 798, 954, 1,059 |
| `warm-point` | 1 | 0 | 0.1, 0.1, 0.6 | 1 | 0 | 0.2, 0.2, 0.1 |
| `warm-scan`, after one row changed | 2 | 4 | 40, 26, 29 | 3 | 8 | 34, 23, 35 |

## Other mixes

Did the work for the fleet cost other workloads anything? Commit a1c1e3b against 36373bf, alternating, with 200 writers and
`--mb 20 --packs DIR --warmup 2 --seconds 3`. The host was short of processors in the first two rounds. Every check passed.

| `pagefold bench …` | writes/s | aborts | before: writes/s | aborts |
| --- | --- | --- | --- | --- |
| `text-keys` | 8,973, 10,367, 20,055 | 2.3 to 2.7% | 18,264, 8,792, 19,254 | 2.5 to 2.8% |
| `blobs` | 300, 278, 382 | 2.7 to 3.7% | 320, 341, 410 | 3.9 to 4.5% |
| `triggers` | 3,268, 4,150, 5,407 | 3.7 to 3.9% | 3,334, 3,340, 5,522 | 3.6 to 3.8% |
| `queue` | 405, 428, 600 | 3.5 to 4.1% | 458, 451, 591 | 3.4 to 3.8% |
| `fts5` | 269, 272, 384 | 1.8 to 2.9% | 244, 288, 370 | 2.1 to 3.0% |
| `orm` | 1,098, 1,276, 1,284 | 4.2 to 4.5% | 937, 1,141, 1,296 | 3.1 to 4.6% |
| `autocommit` | 926, 1,138, 1,370 | 0 | 1,039, 984, 1,415 | 0 |
| `log` | 368, 474, 509 | 1.2 to 3.3% | 339, 385, 491 | 0.6 to 3.2% |
| `bank` | 3,024, 3,888, 4,597 | 2.8 to 3.4% | 2,523, 2,853, 4,080 | 3.0 to 3.7% |

Only `blobs` was lower in every round, by 6 to 18%.

## Hot rows

Commit 1b1d6cb, with [columns and merges](../design/rows.md#columns-and-merges): 200 writers, three replicas with fsync, packs in a folder, and 1 ms on every link. RC is
PostgreSQL at READ COMMITTED with its best number of clients, in the same run. The host was short of processors in the third round. Every check passed.

```sh
sudo scripts/bench-standard lone-counter cache stock tpcb tpcc-rowids "saas --only=comment" --seconds 4 --warmup 4 --trial 1.2
```

| commits a second | Pagefold | worst aborts | worst p99 | RC (clients) | ÷ RC, by medians | aim |
| --- | --- | --- | --- | --- | --- | --- |
| `lone-counter` | 13,597, 15,051, 13,166 | 0.0% | 28 ms | 414, 410, 380 (200) | 33 | 5 |
| `stock` | 7,336, 7,626, 6,640 | 0.0% | 43 ms | 779, 788, 731 (32) | 9.4 | 5 |
| `cache` | 6,936, 7,850, 6,872 | 0.0% | 50 ms | 2,766, 2,776, 2,490 (32) | **2.5** | 5 |
| `tpcb`, 10 branches | 6,239, 6,203, 3,524 | 0.1% | 97 ms | 1,842, 1,837, 1,576 (64) | 3.4 | 2 |
| `saas --only=comment` | 5,132, 4,669, 2,565 | 0.0% | 129 ms | 2,497, 2,523, 1,328 (200) | 1.9 | 1 |
| `tpcc-rowids`, 10 warehouses | 624, 819, 473 | 1.3% | 2,490 ms | 934, 910, 651 (64) | **0.69** | 0.75 |

What it costs elsewhere, in alternating runs on the same machine, without the final check of the database. The host withheld much processor time during these, so they would show only a large loss.

| commits a second | by columns | beside | |
| --- | --- | --- | --- |
| `hot` | 6,898, 8,362, 4,861 | 5,740, 8,598, 7,132 | the same build, under `validation rows` |
| `hot`, one writer | 114, 117, 114 | 109, 124, 109 | the same |
| `smallbank` | 6,124, 7,462, 8,301 | 9,760, 7,590, 8,171 | commit 9bf803e |
| `tatp` | 28,280, 33,144, 35,543 | 28,517, 32,627, 43,165 | the same |

SmallBank's clients took 11 to 32% more processor time for a commit than under 9bf803e, and TATP's 4 to 13% more. [journal/merges.md](merges.md#where-it-stands) has more on the misses.

## What TLS and history cost

`hot`, on another machine of the same kind, alternating off and on.

| commits/s | off | on | by the medians |
| --- | --- | --- | --- |
| [TLS and tokens](security.md#what-tls-costs): `scripts/tls-cost 3 --seconds 10` | 7,456, 7,726, 7,016 | 6,573, 7,651, 6,566 | 12% less |
| [fold and collection](layers.md#what-they-take-from-goodput), with a window of 10 s | 6,937, 7,982, 7,737 | 7,126, 6,195, 6,706 | 13% less, where the limit was 10% |

Stalls under faults are in [journal/stalls.md](stalls.md), and the size of history in
[journal/layers.md](layers.md).

## From earlier commits

These were not repeated on c71b385.

### The first scheduling figures

Commit 633a02a, three runs on a machine of the same kind. `hot` gave 5,654, 4,958 and 7,540 commits a second, with serial keys
795, 580 and 783, with autoincrement 576, 397 and 609, and with plain `BEGIN` 6,630, 5,318 and 7,054. `slow` gave 3,063,
2,782 and 3,641. Every median above is within those ranges. One writer made only 273 to 349 there, so the ratio was 19.

`peak --keys serial` is beyond what one leaf can take. It carried 2,342, 2,032 and 3,331 of the 5,900 offered, with 1.0 to 1.2%
aborts and a write p99 of 4.9 to 6.5 s. `edit`, which doesn't touch that leaf, took 3.1 to 4.4 ms, against 1.8 to 2.5 alone.

### With a 1 ms round trip

`--round-trip 1ms`, between clients and servers only. One run each on an 8-core machine, which the relay and 200 clients
nearly fill, with packs in a folder. Commit 4869a18.

| | commits/s | aborts | write p99 ms | one writer |
| --- | --- | --- | --- | --- |
| `hot` | 1,813 | 3.2% | 272 | 107 |
| `hot --keys serial` | 257 | 1.7% | 1,999 | 114 |
| `hot --keys autoincrement` | 192 | 1.7% | 2,474 | 103 |
| `hot --begin deferred` | 1,996 | 3.5% | 256 | |
| `hot --mb 20` | 1,045 | 3.5% | 688 | |
| `slow` | 1,656 | 3.2% | 317 | |
| `peak`, reads included | 5,249 of 5,900 | 3.3% | 3,260 | |

### Other workloads

200 writers, 10 s each, the same 8-core machine and commit, no added delay. All checks passed, with no I/O errors.

| `pagefold bench …` | writes/s | aborts | write p99 / longest ms |
| --- | --- | --- | --- |
| `text-keys` | 376 | 0 | 733 / 745 |
| `blobs` | 880 | 4.9% | 473 / 745 |
| `triggers` | 3,998 | 3.6% | 84 / 148 |
| `queue` | 702 | 0 | 473 / 475 |
| `fts5` | 496 | 11.9% | 1,245 / 1,974 |
| `migration` | 2,856 | 6.4% | 255 / 377 |
| `orm` | 1,528 | 2.7% | 758 / 1,212 |
| `autocommit` | 1,452 | 0 | 465 / 782 |
| `log` | 504 | 3.3% | 553 / 561 |
| `bank` | 3,342 | 3.5% | 106 / 173 |
| `stall` | 3,715 | 1.4% | 240 / 510 |
| `crash` | 3,668 | 0.7% | 129 / 217 |

That `text-keys` run met a mistaken escalated lock ([journal/scheduling.md](scheduling.md)); an earlier one did 6,581/s.
After the fix, two runs on the Intel machine gave 25,957 and 26,365/s with 1.2 and 1.3% aborts, and `fts5` 455 and 495/s
with 1.7 and 1.6%.

## The commits behind the manual's figures

Before 0.2.0 was measured as a whole, the manual's figures were of 5645dc8, with these exceptions: the rows `hot` and `saas-queues` and the one later run of `fleet` are of e512f36a,
the lone writer and the three runs of `fleet` that catch up are of 450b43d9, and the frameworks' own transactions are of f854fcd6.
