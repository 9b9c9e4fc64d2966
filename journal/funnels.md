# Merging calls to etcd in a funnel

**The problem.** In [one cell of two-core machines](where-the-time-goes.md) a write to the log took 78 to 248 ms, and the leader was half full before anybody wrote.

## The queue

That leader spent 1.1 ms of its machine on a call, half in etcd and half in the tunnel, and it had 1.7 cores. A call costs that whatever it holds, since each starts a round with the
followers: a write has four messages to them and four back, a read two and two, and each message draws a bare TCP acknowledgement. So it could take some 1,500 calls a second.

29 servers each keep one write under way. That is a closed loop, in which a write takes 29 divided by the writes a second. With 1,000 reads a second, 410 writes were left, which gives 71 ms.
With no reads at all it would still be 20 to 40 ms, with the leader always full. To pace the servers only moves the wait in front of the write.

| option | on paper |
| --- | --- |
| fewer polls alone | 20 to 40 ms, as above |
| two groups on the same voters, with the leads apart | A follower costs half of what a leader does, so that gains a third. |
| cells of 15 | About 18 ms, for twice the voters. A busy database has half as many servers to choose its relays from. |
| reads at followers | Each still asks the leader for its index. Stale ones would need a judgement for each caller. |
| **merge the servers' calls on the leader's machine** | A server's call costs two packets and no round. The rounds' number no longer depends on the servers'. |

Our writes were already independent transactions within one, so merging them is concatenation. Reads become ranges in one transaction, which etcd confirms once.

## The rules

- **etcd judges all guards before it changes anything.** Two writes that each take what the other guards would both succeed. So a write joins a batch only if none before it changes a key that it guards or changes.
  One that has clashed three times is sent back, and goes to etcd itself. Otherwise 317 servers that set one key would take a round each.
- **A call holds up the next for 50 ms at most.** One that an election has dropped is not answered for seconds.
- **Writes that only delete go by themselves,** since a full group refuses any transaction with a put. So do those over 128 KB.
- **The leader is still found by asking etcd,** so an election is noticed as before. The caller names the group that it expects, and the funnel checks that on each of its own connections.
- **A funnel is given up only if its member answers and it does not,** after 230 ms. If a slow machine lost its funnel, it would be slower still. A write that was under way is then in doubt.
  The first version waited 30 ms after the member's answer, and on a machine with a load of 100 that failed dozens of takeovers. The wait now doubles each time that it is needed.
- It shares the supervisor's port, so no firewall changes. An older supervisor hangs up, and is done without.
- Fewer than eight servers don't use it. That number is a judgement.

## On separate machines

These had two cores and a round trip of 2.5 to 4 ms, and were offered 7,300 transactions a second. Each is one run.

| | the log's write; the wait before it, ms | the leader's machine |
| --- | --- | --- |
| one cell of 29 servers, before | 78 to 248; about 70 | full |
| three cells of 8 servers, before | 15; 10 | 72% busy |
| one cell of 27 servers, with the first funnel (0cf25bdb) | 34; 20 | 70% busy: etcd 0.64 cores, the funnel 0.21 |

**We had expected 11 to 15 ms.** That funnel had one call under way, and a round took 16 ms, not 6. A busy server came back just after a round had left, so each write took two.
Now a write round starts half way through the last. To pay for those rounds, routine reads (`unhurried`) wait up to 25 ms for others to join them.
A leader at 70% has no room for a host that takes a third of its time, so `cluster plan` also makes cells of 16 for voters of two cores. The 11 for one core is only the least that leaves eight servers.

## On one machine

`scripts/bench-cell --mb 1 --databases 200 --rate 3000 --threads 32 --bench=--skew=0.5` has 29 servers, TLS, and a tunnel for each voter that takes some 70 µs for a packet.
The machine was shared, and each row is the one run of that build in which it was fairly quiet. In the others a write took 40 to 700 ms, with the old build too.

| build | the log's write | writes: median; p99 | the leader's calls; of those, writes | its packets | its cores: etcd + tunnel + funnel |
| --- | --- | --- | --- | --- | --- |
| 75bab9c5 | 17.4 ms | 26; 97 ms | 1,443; 721 | 16,900 | 0.69 + 1.04 + 0.01 |
| the funnel with one round, and all of the lesser changes | 30.6 ms | 47; 134 ms | 175; 62 | 5,700 | 0.53 + 0.45 + 0.17 |
| with rounds that overlap (35ebc1ae) | 15.2 ms | 23; 61 ms | 349; 196 | 8,800 | 0.51 + 0.62 + 0.16 |
| 15 s after the load: 75bab9c5 | | | 662; 123 | 7,800 | 0.40 + 0.53 + 0.01 |
| the same, 35ebc1ae | | | 176; 62 | 3,700 | 0.26 + 0.30 + 0.08 |

So the old leader was 87% full at this rate and just kept up, where the real one had not. The gain here is room. **Two runs of the new build at 7,300 a second fell 3 to 5 s behind,**
with writes of 58 and 78 ms, and were catching up at 9,000 to 10,000 a second when they ended. The leader used only 1.2 cores, and the machine was crowded. We can't say how much of that was the build's own doing.

**A cell at rest is not yet free.** Its leader still has a third of its machine in use 15 s after the load, when leases are lapsing and standbys are still following. Longer rests were not measured.

An outside recorder ran three times with funnels forced on for three servers, once with rounds that overlap. Through 122 faults, twelve of them paused supervisors, every check held. Failover times were not compared.

## Under faults, with eight servers

These runs had rounds that overlap, on a machine with a load of 40 to 190.

| run | result |
| --- | --- |
| The outside recorder, with 51 faults of all kinds, and the supervisor paused 45 more times for 0.1 to 3 s | Every check held, over 19,253 commits. |
| The same with 40 faults, mostly of etcd and its disks, and 48 pauses | One flag in 8,099 commits: the busy holder at the end of this entry. All else held. |
| Two rounds of `pagefold-audit`, one with relays and SQL clients | Every promise was kept. |
| Eight machines with TLS, upgraded in turn from 0.1.0 under load, the leader's also back and forth. Then that one was paused, powered off, emptied, and had its funnel's answers dropped. | Of 11,507 commits none was lost or doubled, no read was stale, and no outcome was unknown. The longest transaction took 1.05 s, beside a paused supervisor. |

**Without a secret, a funnel served anybody,** in a cluster of any size. The manual has firewalls open a supervisor's port for `pagefold status`, and etcd's only to the machines.
A caller from another address who knew the group's id could put a key. Now a funnel without TLS takes only its own machine and the addresses in the plan.
A server that calls from another address, or whose name has not been looked up, goes to etcd itself.

A group that ran out of room, and one whose alarm was raised under load, lost nothing and acted as with seven servers. Batches of large scans were not tried.

## The lesser changes

None was timed by itself.

| change | by count or on paper |
| --- | --- |
| A server looks for all its light standbys in one read. | 29 calls a second in a cell, in place of one for each database |
| A vigil asks one member and not three, and skips its second round if all stand. | from 85 status calls a second at the leader to 35 |
| With five groups or more, a witness that is at home elsewhere looks at the first every 6 s. | Every server that has created a name watches that group for ten minutes. For 317 that was some 630 calls a second at its leader, and is about 130. |
| The author of the oldest admin's action archives them all. | Every server that had made one archived everybody's, every 20 s. |

With 32 machines starting at once, the leader got about 3,200 calls before and about 830 now. **No fleet's start was tried,** and the first group still has databases.

## Wrong guesses, and what was left

- **gRPC's window pings.** They were half of the packets only without TLS. With it, etcd 3.4 should serve gRPC through Go's own HTTP/2, which has no such pings. That is from our memory of its source, and no capture confirms it. Behind a funnel they would stay on the machine anyway.
- Etcd's flags and Go's settings were not tried. On the real cell one apply of 233 ms, with a late heartbeat beside it, stalled all for 1.5 to 2 s.
- **The holder of the lock that was [busy in an outage](after-the-redesigns.md)** is probably no fault of the search for the leader. In nine more such outages on 75bab9c5, four holders with a timeout of 1 s were
  busy as documented, with "the cluster did not serve in time" and a reason. The check excuses that unless the text has "lost", "changed" or "another", and an outage's reason often does. The first record is gone, so that is not proved.
  A later flag, with eight servers, was just that. The whole cluster had been killed, and after its 1 s the holder got "the cluster did not serve in time (lost the connection…)". It saved nothing.
