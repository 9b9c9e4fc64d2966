# The backup of a follower succeeded without acknowledged commits

**Found by** an independent test of the operator's commands.

**How it showed.** With `follow` down it lacked commits and whole databases, and `status` called it 0 s old.

**Cause.** It did not look at the lag.

**Fix.** It waits until the follower has all up to its start. Otherwise it copies what there is and fails. That compares the source's date with the follower's, so a source whose clock is ahead can still be missed by that much.

**Test.** `the_backup_of_a_follower_succeeds_only_with_all_that_the_source_had_acknowledged`.

**Cost.** A follower's backup waits for the lag.
