# An upgraded region became a second writer after a recovery

**Found by** an independent test of regions.

**How it showed.** A source that 5645dc8 had fenced, or its follower, was upgraded and later lost its commit store. After `recover` both regions took commits. By reading, any region that had lost its commit store also created new names before `recover`.

**Cause.** The ties went to the pack store only as they changed, with one try, and only a recovery read them there.

**Fix.** Each server compares the two stores' ties as it starts, after each change and every minute, until that succeeds. The pack store gets those that it lacks. A commit store that has gone back takes on its own later ones.
A commit store with no database and no ties creates no name on the pack store of a paired region. Taking the ties on there was turned down: an application's open would have made a follower of an empty cluster that was meant for `recover --from`.

A region that loses its commit store before any server of this release has run still has no record to go by.

**Test.** `regions/upgraded_source_loses_fence`, `regions/upgraded_follower_becomes_second_writer`, `a_region_that_has_lost_its_commit_store_creates_no_name` and `a_fence_outlasts_a_commit_store_from_before_the_follower`.

**Cost.** One listing at each start. In a paired region, each server also lists and reads one object for each group every minute.
