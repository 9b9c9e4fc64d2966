# A store that lost power in a write proved nothing

**Found by** the test suite, in which a test failed now and then.

**How it showed.** `a_group_waits_if_a_damaged_disk_proves_writes_that_cannot_be_copied` failed now and then. After a power loss one member had lost
its log, one disk was old and the third lagged. Those two went on without acknowledged writes, though the first one's store proved them.

**Cause.** The proof was the lower figure of the store's last two versions, and there was none unless both could be read. But bbolt writes the next
version over the older root. Of 2,661 moments under load, that root was gone in 26. 0f4ad6b has the same bug.

**Fix.** One readable root is proof too. It is doubted only if it lies beyond the log and one flipped bit would explain that; an earlier root's figure
then counts.

**Test.** `a_store_that_lost_power_in_a_write_still_proves_its_commits_and_no_more` in crates/cluster/src/etcd/store.rs. With the older root zeroed by
hand, the test above failed in the same way without the fix, and passed with it.

**Cost.** None.
