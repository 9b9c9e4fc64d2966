# A full etcd, and one with low limits

**The problem.** At its quota etcd refuses every put. Leases and folds need puts, so reads failed too, and nothing could trim the log.
With 3.4.16 and a quota of 32 MiB, a group was still dead a minute after the pack store had come back. 3.4.23 hid this, since it
does not count puts in nested transactions.

| option | verdict |
| --- | --- |
| raise or disable the quota | Only for groups that we run, and the disk is the next limit. |
| divide the quota among the servers | They would have to agree on their number, and one busy server would get too little. |
| **refuse commits at three quarters of the quota, by the group's own figure** | Chosen. The first two were not built. |

A server asks the leader for its size only while it has commits for that group. It asks again after the time in which 100 MB a second
could fill the room, which is every 10 s at most. Between looks it counts its own bytes, since a small quota fills faster than etcd
updates its figure. Before 3.6 the quota is only in `/metrics`, so it is read there.

The quota is on the file, which never shrinks, while the threshold is on the pages in use. So an alarm can still come. A server that
meets one defragments the members in turn and clears it.

**Measured** on three members of 3.4.16 with 128 MiB, three servers and six writers of 200 kB rows, once. Commits stopped at 100 of 134 MB.
No read failed, and each count equalled the acknowledged rows. Commits resumed 12 to 14 s after the pack store did. At that small quota they
then stopped and went on by turns, since six logs are folded at 16 MB each.

## Low limits: a refusal that was taken back

An etcd with default limits refuses a step of over 2 MiB. That counted as an unknown outcome, and stalled every database in the step.
The first cure (commit 15adf005) probed the limits with a read-only transaction, and refused to start. But such an etcd had served light
loads well, and its cluster would not have come back from an upgrade. Now a refused step is sent in halves, since its writes are
independent, and the probe's finding is shown by `status` and `doctor`. One write that is too large by itself still fails.
