# A server whose pack mount was missing folded into the bare mount point

**Found by** an independent tester who followed leads in the code.

**How it showed.** Two servers shared a folder of packs, and one started before its mount was there. It folded, trimmed the log, and was called healthy. Once the
mount was back, five of eight new databases were "damaged". The only copy of their commits was on that server's own disk, under the mount.

**Cause.** No server checked that its pack store was the cluster's. A mistyped prefix, or `--etcd` without `--packs`, did the same.

**Fix.** Each group notes the name of a *mark*, a random object in its cell (`server/src/marks.rs`). A server that does not find it puts and deletes nothing, as if
the store were down, and `status` fails. In a folder it looks before and after each put, since a mount can go while it runs.

- The mark is put before it is noted, and of several servers at once one's is taken. So no first start leaves a note without a mark.
- A group with no note, as after an upgrade or its loss, marks only a store that has the other groups' marks, and some of its packs if it has any.
- A copy of the store has the mark, and a new cluster makes its own.
- `recover --from` marks a new store in place of a lost one, unless within 7 s some server says that it still finds the old mark.

The server does not refuse to start, since a repair needs one. A bucket under supervisors is not checked: they give all servers the same, and Ceph can be founded anew.

**What it can't tell.** A folder that is wrong for the first server of a cluster with no packs becomes the cluster's, and the others refuse theirs. Servers of earlier releases check nothing.

**Test.** `recovery::mounts`. By hand: beside 0f4ad6b on two groups, four first starts at once, and a repair through a wrong and through a new store.

**Cost.** A key in each group, and an object for each. Every 3 s a server with etcd reads both for each group of its cell, and any other that it has used. A put in a folder reads a small file twice.
A start waits up to 1 s for the first check. The repair of a lost store with etcd takes 7 s longer, and needs this release's command.
