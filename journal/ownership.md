# Who owns a database

## The problem

Each database needs one owner, since validation happens in one memory. When that owner is killed, paused or cut
off, writes must go on within 4 s, and the old one must neither commit nor answer a read with an old version.
There may be 1,000 servers and 4,000 databases, most of them idle, and nothing on a transaction's path may be
shared by all of them.

Writes are the easy half: each is guarded by the epoch, in the store. Reads touch no store, so something has
to tell an owner that it still is one.

## Options

Only the last was built. The others were dropped on paper, for the reasons given.

| how reads stay fresh | why not |
| --- | --- |
| Ask the store before each snapshot | A second round trip, to the slowest part, for three quarters of all transactions. |
| A lease for each database | 4,000 databases renewed 2.5 times a second are 10,000 writes a second for nothing. |
| etcd's own leases | The embedded store has none, so the stores would stop being interchangeable. |
| A lease for each server, in one shared group | When that group is down, every database in the cluster stops. |
| **A lease for each server in each group that it uses** | Chosen. A database depends on its own group alone. |

The lease is a counter that its holder raises every 0.4 s, and trusts for 2 s from before the write. Anyone may
delete it after seeing it stand still for 2.2 s. That needs only compare-and-swap, and clocks that agree in rate.
Deleting it frees all of that server's databases in the group at once, so only the first takeover waits. A lease
that nobody has used for 10 s is left to lapse; the next request waits for one write to revive it.

**Who notices a failure?** Servers could watch each other, at a cost that grows with their number. But the one
who cares is a client that is waiting. After 0.2 s it sends a probe, and after 0.4 s of silence it asks any other
server for the way, naming its suspect. That server watches the lease, and either sees it renewed or revokes it.
A false suspicion costs one renewal's wait and breaks nothing, which is why suspicion can come so early. An owner
that clients can reach but that cannot reach the store says so in answer to the probe. Servers never call each
other at all.

**Where does it go?** To the less loaded of two servers that the database's id picks from a sample of 16. A busy
server hands its other databases to a quieter one and keeps its hottest. [many-servers.md](many-servers.md) has more.

## Measured

The longest gap between two commits' times, with Quayline's `peak` offered by 200 processes to a 20 MB database,
on three servers and three etcd members. Two runs each, at commit 7255681. The machine had 32 cores and a load
average of 80 to 100 from other work, and carried only 3,800 of the 5,900 transactions a second even with no
fault, so single requests also queued for seconds. No run had an error, an unknown outcome or a wrong answer.

| fault | gap |
| --- | --- |
| none (one run) | 0.03 s |
| owner killed | 2.36 s, 2.47 s |
| owner paused | 2.76 s, 2.69 s |
| owner told to leave | 0.26 s, 0.29 s |
| etcd's leader killed | 0.47 s, 0.21 s; no database moved |

Nearly all of a failover was the lease. I thought that it could not be much shorter, since it had to outlast an election in etcd.
[failover.md](failover.md) says how it became 0.25 s, and replaces the times on this page.
[stalls.md](stalls.md) has later figures, with partitions.

**Draining.** Twenty writers raised one counter while its owner was told to leave, eight times for each row.
Without a move they get no busy error.

| | busy errors |
| --- | --- |
| finish the ordered commits, and go | 4 |
| first let the writers under way finish, for up to 0.5 s | 5 |
| instead, have the new owner assume that there are several writers | 2 |
| **both** | **0** |

I had guessed that the losers were writers whose turns were not handed on. Their timing pointed to the first writer to reach the
new owner, which took itself to be alone and locked nothing.

## What went wrong

- **The epoch and the ownership record are two writes.** A server that pauses between them can wake and raise the epoch above
  the rightful owner's. So a server reads its ownership record again after raising the epoch, and serves only if it is still
  its own. The rightful owner is merely fenced, and starts again.
- **A fenced owner with a good ownership record** has to stop on whichever request finds that out. At first only commits and
  page reads stopped it, and `gc` went round for ever. One seed in 10,000 of the [simulation](simulation.md) found it.
- **A deposed owner called its successor's collection damage**, when a pack that it wanted was gone. It now
  checks its lease before it believes that.
- **Nobody asks for an idle database**, so nobody took one over, and it was never collected again. Each server now
  looks at 32 ownership records every 10 s. Its first version started at a random key and did not wrap round, so it hardly
  ever saw the lowest ids.
- **A full disk killed the supervisor's tasks.** The logging library reported that it could not write to standard
  error by writing to standard error, which panics. This was found by really filling a disk.

## Left open

- The catalog is in the first group, and so is the list of servers in a small cluster. While it is down, databases in other groups open, work and
  fail over, but none can be created or dropped.
- A client that cannot reach an owner which others are using gets errors. No server relays for it.
- A database never changes its group.
- Load is counted in requests, not in CPU time.
