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
- The **grace period** is 400 ms, and is counted only while the watcher's own writes to etcd go through. During an election they
  do not, so the holder has nearly all of it left to find the new leader. A server measures how late its own threads run, and
  asks for four times the worst recent delay, up to 2 s. So a starved server is given longer than a healthy one.
- A **refused connection** is no proof of death, since a firewall can refuse too. But it is good enough to skip the grace period,
  on which no promise rests. That is the difference between a killed owner and a paused one.

| option | why not |
| --- | --- |
| shorten the one number to 0.3 s | Every election, and every hiccup of a busy machine, would move all databases. |
| have the supervisor revoke the lease of a child that has died | That is real proof, and the only way to 0.1 s. But it does nothing for a pause, a partition or a lost machine, which need the short term anyway. It could be added. |
| let the successor work while it waits, and hold back only its acknowledgements | It would hide the takeover's few tens of milliseconds, but a wrong suspicion would then fence a healthy owner. |
| confirm each snapshot with etcd, and have no lease | A second round trip for three quarters of all transactions. |

These were weighed on paper. The price of the short term is 16 small writes a second for each server that is in use, where
there were 2.5, and that reads now pause during an election in etcd, as writes always did.

Short terms are used only once the upgrade is complete, and a record without durations means 2 s. So servers of the previous release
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
short log after it again instead of cutting its memtable in two, and keeps its cached pages. After a merge it keeps its memtable too.

A standby that only copied what the manifest names would lack the newest layer for a moment after each fold, and every read
that misses the cache needs that layer's root. So the owner announces a layer first, and gives the standby a second to copy it.
It does not wait if fold is falling behind, or for the packs of a large commit.

A planned move uses the same parts. The old owner appoints the new one as standby, serves until that is warm, lets the writers
under way finish, and gives up the ownership record.

## Measured

`pagefold-audit stalls` gave each try a run of `pagefold bench peak`: 200 processes offer 5,900 transactions a second to a
200 MB database, on four servers, two etcd groups and Ceph. Two such clusters ran side by side on an otherwise quiet machine
of 32 cores. The figures are the longest times without an acknowledged write, in seconds, to the nearest 0.01 s. "Machine" pauses
the owner, its group's etcd leader, an OSD, a monitor and the gateway that every server was using. The last column is the p99 of
writes to small databases that did not share the victim. No try had an unknown outcome or a wrong answer.

The first round was at "Test that a standby takes over while the pack store hangs". Its time ran out before ten tries each.

| fault | tries | bystanders' p99 |
| --- | --- | --- |
| none | 0.05, 0.02 | 10 to 11 ms |
| killed | 0.43, 0.43, 0.41, 0.44, 0.40, 0.44, 0.48 | 10 to 14 ms |
| paused | 0.72, 0.70, 0.76, 0.77, 0.71, 0.75 | 9 to 13 ms |
| cut off | 0.72, 0.76, 0.77, 0.73, 0.78, 0.76 | 10 to 12 ms |
| machine | 1.01, 0.94, 0.82, 0.89, 0.78, 1.01, 0.76 | 9 to 14 ms |
| moved | 0.07, 0.05, 0.07, 0.07, 0.07, 0.04, **0.13** | 10 to 12 ms |
| SIGTERM | 0.07, 0.06, 0.05, 0.08, 0.10, 0.06, 0.06 | 9 to 12 ms |

A kill should have cost the term and a takeover, 0.33 s, and did with a 20 MB database. My explanation is that the kernel frees a
process's memory before it closes its sockets, so that a larger server's clients hear of its death later. I did not time that. The
standby now reads its owner's lease six times in a term, and revokes it unasked if the term has ended and connections are refused.
It does not do so for mere silence, which would leave a starved server less time than it has now. For the slow move I suspected
a replay of the whole memtable after a merge. That is now avoided, and a standby follows closely just before a move.

The second round has those changes, and faults that lasted 1 s instead of up to 2 s. Its virtual machine waited ten times as much
for its host's processors, and it has no run without a fault to hold the bystanders against. In four tries of kills, moves and lost machines their
p99 was over twice the first round's usual value, and this round does not show whether the fault was the cause.

| fault | tries | bystanders' p99 |
| --- | --- | --- |
| killed | 0.34, 0.30, 0.34, 0.34, 0.34, 0.28, 0.35, 0.30, 0.32, 0.32 | 10 to 36 ms |
| machine | 0.81, 0.95 | 14 and 26 ms |
| moved | 0.09, 0.07, 0.05, 0.05, 0.06, 0.05, 0.05, 0.04, 0.04, 0.07 | 10 to 24 ms |
| SIGTERM | 0.04, 0.08, 0.08 | 8 to 20 ms |
| etcd's leader paused | 0.55, and no lease was lost | 30 ms |
| four busy loops for each core, for 1 s | 0.10, and no lease was lost | 30 ms |

**Under load.** On a machine with other work and a load average of 60 to 160, a development build went through fifteen tries of
these faults and of a paused etcd leader, which moved nothing. Single requests to etcd took up to 2 s. I read the logs of the seven
under the heaviest load, and only victims had lost a lease. But failovers were slower, as they are meant to be: up to 1.9 s for a
kill, and 0.5 s for a move. An owner that
reached etcd but none of its clients cost 1.02 s and 1.19 s there, and one that reached its clients but not etcd 0.72 s.

**The simulation** now also has elections, slow stores, pauses about as long as a term, standbys and moves. Half of its
connections to live servers seem refused. At every step it checks that no lease which is still trusted has been revoked.
I broke one line at a time and ran 1,000 seeds.

| broken | seeds that fail |
| --- | --- |
| a refused connection is taken as proof | 999 |
| a successor waits 275 ms, whatever term was recorded | 961 |
| the term is counted from after the renewal | 159 |
| a follower keeps its cached pages across a gap in the log | 35 |
| a shorter term is obeyed only once its write is confirmed | 1; a test of its own stages that |

## What went wrong

Reading the first version again showed a way for an election to cause a takeover after all. An owner that cannot renew sends its
clients to another server. While they wait there, it hears no requests, and so looks like an owner that nobody can reach, which
is asked to resign. A holder now does not call itself unused for a second after a late renewal, and a client keeps probing an
owner that answers while it asks about it.

## Left open

- An hour at 80% of the processors has not been run, nor has any of this on separate machines.
- A database without a standby, or one larger than half of the disk cache, still waits for Ceph when a machine is lost. So does one
  whose last commit was a large one, for the moment until its packs are copied.
- A standby keeps in memory only the pages that are written. Those that are only read come from its disk at first.
- The hand-over from a server of the previous release is as cold as it was.
- A standby is chosen by host name and load, and knows nothing of racks.
