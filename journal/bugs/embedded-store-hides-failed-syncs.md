# The embedded store hid a failing disk, and queued without bound for a stalled one

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** Under 40 writing databases, 95 syncs were made to fail. No commit was lost, but the server logged nothing, so nobody would have replaced the disk.
And by the code, each write that its caller gave up on stayed in memory for as long as the disk stalled.

**Cause.** Only a caller that gave up said why, and these succeeded at their next try. The queue for the next transaction had no limit.

**Fix.** The store itself warns that `the commit store's file has failed`, at most once in 10 s. It queues 64 MiB at most. Further callers wait in order, and leave nothing behind if they give up.

**Test.** `a_failure_of_the_disk_is_logged_though_the_retry_succeeds` and `writes_that_are_given_up_on_a_stalled_disk_do_not_pile_up`.

**Cost.** One sync covers no more than those 64 MiB. Not measured.
