# A purge succeeded while a cancelled retirement's copy was on its way

**Found by** a reading of [the fix for late copies](late-copy-outlives-its-original.md). It was a known issue of 0.2.0.

**How it showed.** The server died in `retire-cell`, and S3 completed its put after the cancel and the purge. The erased rows then stayed for up to an hour.

**Cause.** Only an owner noted its puts.

**Fix.** [A retirement notes them too](../working-copies.md#a-retirements-copies), and the purge fails until the store has answered or 15 minutes have passed.

**Test.** `cells/late_copy_outlives_cancel`, whose new purge fails it on 0.2.0.

**Cost.** Two writes to the first group for each object that is copied to S3, and one read of it for each purge in a cluster of several cells.
