# What a fault costs

This is the state at 918622f. [failover.md](failover.md) has what replaced its leases and its cold takeovers.

## The problem

At `peak` load, writes may stall for 1 s when etcd's leader is killed, and for 4 s when an owner is killed, paused or
cut off. One lost follower or OSD may stall nothing, and other databases must not notice. The
[fault check](fault-check.md) had seen four stalls longer than that, and had never run at `peak`.

| seen | cause | now |
| --- | --- | --- |
| 7.8 s, an owner's answers were lost | It still reached etcd, so it renewed its lease for ever. | It resigns: 2.3 s. |
| 11 s, a takeover while the gateway was away | A server knew one gateway. | It knows three: 3.3 s with the takeover. |
| 5.8 s, a second partition of etcd | The check's partitions leaked. | 1.4 s at most. |
| 4.02 s, an owner was cut off | Not found. That round's partitions leaked too. | 3.0 s. |

## Measured

`pagefold-audit stalls` gives each fault a 16 s run of `pagefold bench peak`: 200 processes offer 5,900 transactions a
second to one database, on four servers, two etcd groups and Ceph. A fault lasts 6 s, and a node that is killed stays dead
for that long. The stall is the longest time in which no client had a write acknowledged. Twelve bystanders each commit a
hundred times a second. Their figure is the longest gap of any that does not share the victim's group or server.

These are both full rounds that were run, on a 32-core machine that had other work. In the first, to a 20 MB database, that
work was heavy (load up to 72), and the machine often carried half of the load or less. The second is at 44a79ee, to 200 MB.
No run had an unknown outcome or a wrong answer.

| fault | first: stall | bystanders | a second | second: stall | bystanders | a second |
| --- | --- | --- | --- | --- | --- | --- |
| `none` | 0.09 s | 0.14 s | 5,269 | **0.06 s** | 0.11 s | 5,809 |
| `leader-killed` | 0.47 s | 0.08 s | 3,748 | **0.42 s** | 0.02 s | 5,800 |
| `leader-paused` | 0.35 s | 0.14 s | 2,743 | **0.37 s** | 0.05 s | 5,800 |
| `leader-cut-off` | 0.51 s | 0.06 s | 2,503 | **0.36 s** | 0.04 s | 5,782 |
| `leader-cut-off-second` | 0.64 s | 0.07 s | 2,682 | **1.05 s** | 0.07 s | 5,823 |
| `follower-killed` | 0.08 s | 0.12 s | 1,209 | **0.06 s** | 0.07 s | 5,825 |
| `follower-paused` | 0.08 s | 0.10 s | 2,293 | **0.06 s** | 0.09 s | 5,784 |
| `owner-killed` | 3.10 s | 0.22 s | 1,092 | **2.45 s** | 0.07 s | 5,818 |
| `owner-paused` | 2.78 s | 0.11 s | 2,100 | **2.88 s** | 0.04 s | 5,796 |
| `owner-cut-off` | 2.96 s | 0.11 s | 2,865 | **2.97 s** | 0.04 s | 5,798 |
| `owner-cut-from-etcd` | 3.44 s | 0.15 s | 3,041 | **3.08 s** | 0.05 s | 5,818 |
| `owner-cut-from-clients` | 1.95 s | 0.09 s | 3,421 | **2.34 s** | 0.03 s | 5,785 |
| `owner-drained` | 0.34 s | 0.75 s | 3,227 | **0.10 s** | 0.04 s | 5,835 |
| `osd-killed` | 0.50 s | 0.07 s | 3,056 | **0.03 s** | 0.06 s | 5,799 |
| `osd-paused` | 0.05 s | 0.04 s | 5,846 | **0.06 s** | 0.14 s | 5,835 |
| `gateway-paused-owner-killed` | 2.99 s | 0.04 s | 5,848 | **3.30 s** | 0.09 s | 4,638 |

The first round's 0.50 s for an OSD and 0.75 s for a drain's bystander did not come back in the second. I put them down to
the machine, but did not show that. Its partitions, after the first, still leaked.

After c3bea5d changed how servers look for etcd's leader, seven were run again, on a busy machine: leader killed 0.35 s, paused
0.36 s; follower paused 0.06 s; owner killed 2.35 s, paused 2.91 s, cut off 2.93 s, cut from etcd 3.08 s. Bystanders saw 0.14 s at most.

## An owner that nobody can reach

| option | why not |
| --- | --- |
| revoke a lease whenever a client complains | one client with a bad cable would move a database that serves 199 others |
| renew only while requests arrive | the first request after two idle seconds would wait for a write to etcd |
| another server relays for the client | servers would call each other, and every transaction would pay a hop |
| **say in each renewal whether any request came** | chosen, and the only one built |

A client that gets no answer sends nothing new, so an owner whom nobody hears goes idle. The lease's counter is then odd. A
server that watches it for a waiting client, and sees three such renewals, sets a value that can't be renewed. The holder
finds that, stops, and deletes the lease, so that nobody has to wait it out. Safety is as it was: the lease ends by its
holder's hand, or after standing still. An owner that serves anyone at all stays. Since version 4 it gives up only the
database that the client asks for: see [tenants.md](tenants.md#a-complaint-moves-only-its-own-database).

## Gateways

Each server has a gateway beside it, and turns to those of the next two machines, over TLS. The usual way would be to send a slow
request to a second gateway too. But packs are megabytes, and a request is mostly slow because Ceph is, so that would double
its load at the worst time. Instead a request that takes 0.3 s starts one small probe, shared by all, and moves only if its
gateway fails that and another passes. The server looks every 5 s whether its own is back.

The first run of this on separate machines had a metrics port where a spare gateway should have been. Its plain 404 was read as
"the pack does not exist", and every database was called damaged. Only S3's `NoSuchKey` means that now.

## The second partition

We had blamed etcd, which takes 5 s to make a dead link again, and I was about to reach into its sockets to shorten that. With a
light load, a follower cut off for 1 to 5 s, and the leader 0.5 s after that, the stalls in seconds were:

| | runs |
| --- | --- |
| as the check was | 0.36, 0.83, **8.24**, **6.62**, 0.69, 1.05, 0.75, 1.11, 0.90, 0.72, **5.54**, **5.13**, **3.78**, 0.41 |
| with its partitions mended | 0.55, 0.38, 1.38, 0.49, 0.38, 1.30, 0.53, 0.60, 1.16, 1.09 |

etcd's log showed a follower that went on hearing a leader who was cut off. Healing a partition had stopped the kernel from following
connections, so in the next one it took the busiest for invalid, and the rule that drops packets passed them.

## Left open

- Those long stalls were real, for a network that loses *some* connections between two members and not others. etcd then keeps a
  leader that can commit nothing.
- The bystanders and the loaded database had their packs in their servers' caches. A read that misses, and whose OSD is paused or
  cut off, waits the 4 to 6 s until Ceph marks that down. On separate machines, pausing a whole one with an owner and an OSD
  cost 2.9 s once and **4.7 s** once, probably for that reason. A shorter grace risks marking busy OSDs down, and was not tried.
