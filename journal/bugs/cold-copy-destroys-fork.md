# After a commit store had gone back, a parent's collection deleted its fork's packs

**Found by** an independent tester of the operator's tools, on bcdbedd.

**How it showed.** A cold copy of etcd from before a fork was put back. The parent had not changed, and so was served. Its next collection deleted the layers that the fork shared, and `recover` could not bring the fork back.

**Cause.** A fork's references are only in the commit store, and nothing in the pack store showed that they were missing.

**Fix.** A fork raises the sequence number of its parent's checkpoint. The parent is then refused until `recover` has run, as after any other change.
If it is dropped in that state, it is fenced, so its packs stay until they are released.

**Test.** `a_commit_store_that_has_gone_back_to_before_a_fork_does_not_collect_its_packs`.

**Cost.** A fork writes its parent's manifest and checkpoint once more.
