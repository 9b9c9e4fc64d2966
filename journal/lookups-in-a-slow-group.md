# Lookups in a slow group

**The cure below has not run on separate machines, or under any load.** A test counts its calls, and that is all. So we don't know that it is enough.

## The problem

The main job ran on 500 two-core machines, with 287 servers, 21 groups, and 300 processes that retry for ever. Two of group 9's three voters lost 40 to 58% of their time to their hosts, and its leader was full.
From then on that group did not recover while load was offered, even at half the rate. In 150 s its databases gave "the commit store did not answer: it took over 1.5s" 393,000 times.
Eight servers' leases were revoked, and takeovers failed or took up to 29 s.

The leader had 834 connections to etcd and 509 to its funnel, though the cell has 13 servers. Of 3,000 slow requests, 878 were single reads of `deed/ID`, and two thirds of those were cancelled.
Reads of `standby/ID` and `lease/` came next, and only then writes.

## What the code says

This is from reading. None of it was reproduced.

- A client asks a neighbour of the owner, or any server if it knows of none that has not just failed. Each question reads `deed/ID`. One that names the owner as a suspect goes on to read `standby/ID`, and watches the lease by writing to it.
- **Those reads were bounded, but in a way that wastes them.** A server sends a group 16 reads at once, oldest first. The 1.5 s include the wait for one of the 16 places.
  A tenant may have 64 questions under way, and then a read is sent with about 0.4 s left. The cluster's own token has no such limit, so its reads may have almost none.
  A group that takes longer gets a read for nearly every different question, and all are cancelled. The server's takeovers wait for the same 16 places.
- **They are not meant to be direct.** They go through the funnel while that is open. But its HTTP/2 library ends a connection on which over 20 calls were cancelled before it got round to them, and the supervisor logged that 80 times.
  A server whose funnel has failed or gone silent reads from etcd itself, and dials again. So cancelling probably turns merged reads into single ones.

## The cure

Once a lookup has failed after a second or more, the server has only two under way in that group (`commit_store/lookups.rs`). The others wait up to a second for a place, and are then refused with that failure.
A lookup's own 1.5 s start when it has its place. The first answer within 250 ms lets all go on. No answer is kept or shared, so none is stale. The four numbers are judgements.

Only a client's search is held back. That of a lock's holder is not, nor one that asks a chosen server to take over, nor anything that a server does of its own accord.
The reads of the standby and the lease follow that of the ownership record, so they become fewer with it.

In the test, 40 questions make 2 reads in a slow spell, where they made 40.

The price is that a refusal may take 2.5 s in place of 1.5. If both reads hang while the group recovers, that is noticed up to 1.5 s late. A group that stays slower than 250 ms gets at most eight lookups a second from each server.

| other option | why not |
| --- | --- |
| Refuse the others at once. | Clients would ask again sooner, and those who came just after a recovery would be refused for nothing. |
| End the spell at any answer. | One that took 1.4 s would let the whole crowd in again. |
| Answer from memory. | A client that asks has usually just been refused by the remembered owner. |

## What is left

- The bound is for each server. If all 287 are asked, 574 reads can still be under way.
- The funnel could allow as many cancelled calls as it allows calls (`max_pending_accept_reset_streams`). We would try that next.
- Reads of names and signposts are not held back, and neither are those of standbys and relays. A standby whose read of the ownership record fails tries again at its usual pace.
- Every server that has a suspicious client still watches the owner's lease, with writes.
