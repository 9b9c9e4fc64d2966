# A lock that was dated ahead never ran out

**Found by** outside readers of 0f4ad6b.

**How it showed.** `backups/future_lock_hangs_backup`.

**Cause.** A lock's age was taken from its date in the store. The lock on recoveries had the same fault, and a backup's own lock
did not count a suspend.

**Fix.** Whoever finds a lock dated ahead stores it again, so its term begins then. A run stops trusting its own lock when either
of its clocks says that half the term has passed.

**Test.** `locks_that_were_left_while_the_date_was_ahead_run_out`.

**Cost.** A run during which the date jumps ahead may fail, and must be run again.
