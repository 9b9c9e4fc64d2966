# Failing over in under a second

## The problem

At 918622f, losing an owner stalled its databases for 2.4 to 3.2 s, and losing a whole machine for 6 to 10 s. The aims are
0.5 s for an owner that is killed, 1 s for one that is paused or cut off, 1.5 s for a machine, and 0.1 s for a planned move.
[stalls.md](stalls.md) shows where the time went: up to 0.7 s until a client suspected its owner, 2.2 s for the lease, and
then a cold start, which waited 4 to 6 s whenever it needed a pack from the dead machine's OSD.

## The lease: one number did two jobs

[ownership.md](ownership.md) says that the lease "cannot be much shorter, since it has to outlast an election in etcd". That
was wrong. The 2 s were both the time for which an owner may serve reads, and the time after which it loses its databases.
Only the first is needed for a promise, and only the second has to outlast an election. They are now two numbers, and the
holder writes both into each renewal.

- The **term** is 250 ms. An owner that misses it pauses its reads until its next renewal, and loses nothing. A successor always
  waits it out. If renewals are slow, the term grows to four times the second slowest of the last sixteen, or a slow store
  could never grant a lease that was still good when its answer came. A holder that shortens its term obeys the new one before
  it sends it, since the write may land unheard.
- The **patience** is 400 ms, and is counted only while the watcher's own writes to etcd go through. During an election they
  do not, so the holder has nearly all of it left to find the new leader. A server measures how late its own threads run, and
  asks for four times the worst recent delay, up to 2 s. So a starved server is given longer than a healthy one.
- A **refused connection** is no proof of death, since a firewall can refuse too. But it is good enough to skip the patience,
  on which no promise rests. That is the difference between a killed owner and a paused one.

| option | why not |
| --- | --- |
| shorten the one number to 0.3 s | Every election, and every hiccup of a busy machine, would move all databases. |
| have the supervisor revoke the lease of a child that has died | That is real proof, and the only way to 0.1 s. But it does nothing for a pause, a partition or a lost machine, which need the short term anyway. It could be added. |
| let the successor work while it waits, and hold back only its acknowledgements | It would hide the takeover's few tens of milliseconds, but a wrong suspicion would then fence a healthy owner. |
| confirm each snapshot with etcd, and have no lease | A second round trip for three quarters of all transactions. |

These were weighed on paper. The price of the short term is 16 small writes a second for each server that is in use, where
there were 2.5, and that reads now pause during an election in etcd, as writes always did.

Short terms are used only once the upgrade is complete, and a record without terms means 2 s. So servers of the previous release
never see one, and are waited for as long as they expect. An old extension takes 0.4 s longer to suspect its owner.

## The cold start: a standby

| option | why not |
| --- | --- |
| hedged reads | Every gateway asks the same primary OSD, so a second request waits as long as the first. |
| a shorter grace in Ceph | It would mark busy OSDs down, and could hardly be under a second. |
| the owner streams its commits to the standby | Servers would have to authenticate to each other, and a slow standby would be the owner's problem. |
| **the standby reads the log from etcd, and copies the packs** | Chosen. The owner's commits do not know that it exists. |

The log and the manifest are facts, whoever owns the database, so they can be read without a fence. A takeover is now the last
step of following, and a cold one is the same code with nothing read yet. When the manifest changes, the follower reads the
short log after it again instead of cutting its tail in two, and keeps its cached pages.

A standby that only copied what the manifest names would lack the newest layer for a moment after each fold, and every read
that misses the cache needs that layer's root. So the owner announces a layer first, and gives the standby a second to copy it.
It does not wait if fold is falling behind, or for the packs of a large commit.

A planned move uses the same parts. The old owner appoints the new one as standby, serves until that is warm, lets the writers
under way finish, and gives up the deed.
