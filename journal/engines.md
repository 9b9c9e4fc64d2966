# The engines under the two stores

**The problem.** Pagefold writes no consensus and no replication, so it stands on engines that do. They
must be installable on Debian 12, acknowledge only what is durable, and be quick for one small write:
a contended page gets one commit for each durable write. (Both have changed a little since. Writers now contend for
[rows](rows.md), and the supervisor copies log entries between etcd's members to heal a [damaged disk](damaged-disks.md).)

## Two stores rather than one

From the prior studies, three replicas:

| | etcd 3.4 | Ceph (RADOS) | PostgreSQL | NATS |
| --- | --- | --- | --- | --- |
| one fenced 2 KB write, 2-3 ms network | 5.2 ms | 7.9 ms | 5.3 ms | 6.7 ms |
| stall when a follower is paused | under 0.03 s | 4.5 s | | |
| stall when the leader is paused | 0.57 s | 4.5 s | no failover | |
| holds | 8 GB a group | petabytes | | |

So commits go to etcd and packs to Ceph. Bulk writes into the same etcd took a commit from 3.4 to 36 ms;
into Ceph on the same machines, to 4.6 ms. SeaweedFS and Garage failed a power loss in those studies.
FoundationDB and TiKV have no server in the package registries that we build from. Packs go through S3
rather than librados, at half the throughput, so that any cloud's store can stand in and no C library is linked.

Each store is one small trait with one conformance suite (`crates/store/tests`). The embedded and in-memory
engines refuse exactly what etcd would, such as a key put twice in one step, so that code tested on them
does not first fail on a cluster.

## The embedded engine: redb

One file, no background threads, and a transaction that is a guarded write as it stands. A write of 2 or
16 KB takes 0.25 ms where a bare `fdatasync` takes 0.11-0.16 ms. That left too little for fjall to win,
so we did not measure it. After an I/O error redb must be reopened and the write is in doubt, so a nearly
full disk is refused beforehand, cleanly, with 16 MB kept for deletions and lease renewals.

## The etcd client: our own, on h2 and prost

`etcd-client` needs `protoc` to build. It also balances over members, where we want the leader, and does
not say whether a failed request ever left, which is the difference between "not saved" and "unknown".
Ours is seven calls. Its connection runs on the caller's runtime, so a log writer's thread hands nothing over.

A fixed short timeout would find a new leader quickly, but would turn every slow write on a busy machine
into an unknown outcome. Instead a call that takes over 100 ms starts polling the members, and is given up
only when one reports a leader in a later term. Longest gap between acknowledged writes, on a loaded machine:

| | runs | longest gap |
| --- | --- | --- |
| leader killed | 5 | 0.37-0.55 s |
| leader paused | 5 | 0.30-0.49 s |
| follower killed or paused | 4 | 0.02-0.07 s |

A leader that is cut off is replaced as quickly. We once thought that it was not, just after an earlier partition;
[stalls.md](stalls.md) says what that was.

A member that has been paused is known to give a stale "linearizable" read now and then (etcd's issue 20418). We have not
seen it, but a new owner that missed the end of its log would overwrite it. So the client refuses a read whose revision is
below that of any answer it had before, and an owner always writes before it reads.

Two cautions come from how etcd handles requests, not from failures that we saw. A transaction with guards
but no operations can be answered from one member's memory, so we always nest. A write that crosses the
quota can be applied and then reported as an error, so "no space" is an unknown outcome, not a refusal.

## Where a write's millisecond goes

`examples/write_latency.rs`, back-to-back fenced writes to three members on one shared 32-core machine.
Single runs of 4 s while it was fairly quiet:

| 16 KB unless said | p50 | p99 | a second |
| --- | --- | --- | --- |
| defaults, 200 bytes | 1.02 ms | 2.8 ms | 917 |
| defaults, 2 KB | 1.12 ms | 3.6 ms | 817 |
| defaults | 1.37 ms | 6.0 ms | 622 |
| `GOGC=400` | 1.32 ms | 3.5 ms | 719 |
| `GOMAXPROCS=2` | 1.23 ms | 3.6 ms | 757 |
| **`GOGC=400 GOMAXPROCS=4`** | 1.26 ms | 3.4 ms | 754 |
| `GOGC=400 GOMAXPROCS=1` | 1.42 ms | 3.7 ms | 662 |
| `GOGC=400`, backend batches of 1 s | 1.25 ms | 2.5 ms | 761 |
| `GOGC=400`, backend batches of 20 ms | 1.35 ms | 2.8 ms | 710 |
| `GOGC=400`, no `fsync` (unsafe, to see) | 0.87 ms | 2.5 ms | 1,079 |

We had guessed that the disk was most of it. It is a third; the rest is etcd's goroutines waking each other.
With all three members on one core a 1 KB write still took 1.11 ms. Pinning members to cores helped only
while other jobs ran. Three interleaved rounds of 8 s at 12 KB varied twofold with the machine's load, and
in the quietest the chosen setting gave 746 a second against 729, so the honest gain is between 2% and 20%.
Batches of 500 ms gave 831 in that round and lost in the other two, with stalls of 18-35 ms; we kept the
default. No flag changes the order of magnitude. Group commit has to.

## Keeping etcd small

We first planned to have servers compact it. A thousand servers would each do so, and etcd's own periodic
compaction takes a period as short as 5 s, so it is a flag. Through 90 s of 32 KB writes (10 MB/s) to a
trimmed log, the database file stayed at 120-163 MB, the member's whole folder at 486-746 MB, and the
longest write took 78 ms. Memory reached 1.75 GB, since Raft keeps up to 10,000 entries and `GOGC=400`
multiplies that. We then set `GOMEMLIMIT=1GiB` and kept fewer old log files. Through two minutes of `hot` with 200
writers (1,639 commits a second, on a machine with a load of 65), the file was then at most 46 MB, the folder
291 MB and memory 528 MB. We have not run it for an hour.

## Ceph on many machines

At first each OSD's supervisor asked Ceph for the state of every placement group, twice a second while it waited, and the
packs' pool had 32 groups however many OSDs there were. Seven OSDs then held from 8.4 to 13 GB. Now the pool starts with 48 to
96 groups for each OSD, and the supervisors ask a monitor's supervisor, which looks once for all who are waiting. Only one
gateway sets up a new cluster. These came from reading the code with 100 machines in mind, not from a failure.

## Ceph on one machine

Three monitors, a manager, three OSDs and a gateway are ready 12 s after `cluster up` begins, and 15-18 s after
a restart, on a loaded machine. Idle, they use about 7% of a core together. An OSD is a sparse file, whose
allocator we set to best fit so that it reuses holes: after 1.2 GB had been written and deleted, 40 MB at a
time, the file took 99 MB.

## etcd's quota

We feared that a group which reached its quota would stay full for good: nothing clears the alarm, and a fold needs a write. With the quota at 60 MB and the pack store away, etcd 3.4.23 took 139 MB, raised no
alarm, and went on as usual afterwards. Each of our writes is a transaction within a transaction, which its quota seems not to count. So what bounds a store is the servers' limit on their unfolded logs.
