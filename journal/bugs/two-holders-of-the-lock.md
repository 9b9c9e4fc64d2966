# A holder that had lost the lock worked on beside the next

**Found by** an independent reading of the manual, which had allowed it.

**How it showed.** A process was paused for 5 s in `BEGIN EXCLUSIVE`. It then took a job that another had taken, and only its `COMMIT` was busy.

**Cause.** The lock was asked about only at the commit.

**Fix.** Before each statement, a lock that was last confirmed over a second ago is confirmed again. One that has lapsed is taken again, which waits for any new holder, and is busy if anyone has committed. A process that is paused after its last statement can't be told.

**Test.** `a_holder_that_was_frozen_works_on_only_if_it_can_have_the_lock_back`.

**Cost.** One round trip a second for a holder that is working. In an outage its statements wait, and then fail, though their pages are cached.
