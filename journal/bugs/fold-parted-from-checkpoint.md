# Commits that were folded could stay out of every checkpoint

**Found by** a reading of the code (R25).

**How it showed.** In a test of the history, a fold whose owner stopped before its checkpoint left nothing for the scan of logs to find. Only the orphan scan would have given that idle database an owner, at 32 databases in 10 s for each server. Until then a recovery would have lost those commits, however old. It was not shown on processes, since in a small cluster that scan comes by at once.

**Cause.** A fold trims the log as it stores the manifest, and the checkpoint comes after.

**Fix.** That write also puts the key `unstored`, which the scan counts as an entry of the log. An owner removes it after a checkpoint that has that version.

**Test.** `a_database_calls_for_an_owner_until_its_last_fold_is_in_a_checkpoint`.

**Cost.** One more read and one more write in the commit store for each fold.
