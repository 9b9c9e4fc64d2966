# A standby that was frozen for seconds served an old copy of etcd

**Found by** an independent test of replicas, on 5645dc8.

**How it showed.** etcd was put back from a copy while the standby was frozen. It then committed on top of the old version, though the pack store had a later checkpoint.

**Cause.** A standby did not list the checkpoints at its takeover. The first cure listed them after a break of 15 s, and the reproduction needs only four.

**Fix.** Every takeover lists them. One by a standby that has had no such break goes on if the answer takes over 150 ms, or a lost OSD would hold up every failover. So a copy that is made and put back within 15 s, beside a slow pack store, is still noticed only by the listing that follows.

**Test.** `a_follower_that_has_seen_nothing_later_than_an_old_copy_of_the_commit_store_does_not_serve_that`.

**Cost.** One listing, and at most 150 ms, for each warm takeover.
