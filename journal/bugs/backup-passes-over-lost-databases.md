# A backup succeeded with nothing just after a loss of the commit store

**Found by** an independent test of the operator's commands.

**How it showed.** It said "Backed up 0 databases", and `status` called it 0 s old.

**Cause.** Lost names come back into the catalog only after up to 40 s.

**Fix.** The server puts them back before it notes a backup, and refuses if any is lost.

**Test.** `a_backup_fails_at_once_after_a_loss_of_the_commit_store`.

**Cost.** One more listing of the catalog and the groups for each backup.
