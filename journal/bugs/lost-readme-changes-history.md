# A backup without its README was taken for a pack store

**Found by** outside readers of 0f4ad6b.

**How it showed.** `backups/lost_readme_changes_history`: `recover` took an abandoned history with no question.

**Cause.** That one object told the two apart.

**Fix.** Any object in `backup/` but a lock does, and so does the fence under the id 0.

**Test.** `a_backup_that_has_lost_its_readme_still_has_both_histories`.

**Cost.** None.
