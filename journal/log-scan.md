# The log says what to fold

**The problem.** A recovery loses what is not folded, and only an owner folds. Servers hunted for dead owners by their reports, and then searched each one's databases. Every fix of that hunt
[left cases out](bugs/small-dead-owner-goes-unnoticed.md). A server that owned a database outside its home group and restarted at once was never taken for dead, and a recovery lost commits that were 100 s old.
One cell whose pack store hung delayed the others' folds by minutes.

**The rule.** A first log entry that may be over 50 s old is overdue. Its database is taken over unless its lease is seen to be renewed. No report decides that.
An entry of unknown age, as after a start, is overdue too, since looking costs little. `ownership/log_scan.rs` replaces `scan_for_dead_owners` and `take_unfolded`.

| option | |
| --- | --- |
| Every server lists its whole group. | Not built. The group's cost is its servers times its databases. |
| A key for each database with unfolded commits. | Not built. It adds to every first commit and every fold, and servers of version 4 would not write it. |
| One read of each database's log. | Not built. It is 100,000 reads in a round, each with a value of up to megabytes. |
| **A pool shares out the ids by its members' places, and each lists keys only.** | Each id is listed by two servers, however many there are. |

A wrong idea of who is in the pool can only leave an id unlisted for a round, since a member counts only while its report keeps changing.
A group with no pool falls to the pool before it.

etcd visits every key of a range whatever the limit, and a busy log has thousands. So the listing adapts its range and its limit, and jumps over each log. Counted on the store in memory, for half of the ids:

| databases in all | scans | keys read |
| --- | ---: | ---: |
| 20,000 idle | 36 | 29,842 |
| 400, each with 500 entries | 261 | 1,682 |
| 4,000, one in 20 with 500 entries | 370 | 8,500 |

What that costs a real etcd in a large cluster was not measured.

**What the log alone does not settle.** A server whose takeover failed after it had the ownership record is alive, so others leave the database to it. Each server therefore remembers what it has acquired, and tries again itself.
And an idle owner that can't fold lets its lease lapse, which would have cost it the database in the middle of an outage. It now renews while it is behind.

**Result.** The guest's 10 rows of 10 come back, and the healthy cell's commits are packed after 40 s, where the test's limit was 80 s.

An independent reading of the shares, the ages of entries and the retries found no fault. It ran no experiment of its own.
