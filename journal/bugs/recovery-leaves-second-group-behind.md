# A recovery left a second group behind its stamp

**Found by** an independent test of the operator's tools. It was new with cfe48df1.

**How it showed.** The second etcd group was put back from a copy, and its server restarted. `recover` succeeded, but that server stored no packs for good, and went on asking for `recover`.

**Cause.** A group is stamped anew by a server's claim, and a claim is made once. The server that the command reached had made its own before the group went back.

**Fix.** On an operator's word, a server whose home is sound compares every group with its stamps, and stamps those that are behind. It does so only where its own claim stands, so a copy beside a running original gains nothing.

**Test.** `backups/recovery_leaves_second_group_behind_stamp`.

**Cost.** A recovery reads two keys and one listing for each group as it takes or renews its lock, and waits 2 s for a group that is down.
