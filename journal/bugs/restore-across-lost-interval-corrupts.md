# Pages that a file lost before a base were in no commit's list

**Found by** outside readers of 0f4ad6b.

**How it showed.** `backups/restore_across_lost_interval_corrupts`: `restore` left a malformed database.
`backups/sound_history_fails_verify`: `verify --all` called a sound history rewritten, and a fork got false digests.

**Cause.** A base lists the pages up to its own length. Once a backup has put older layers under it, the pages beyond that have
changed too.

**Fix.** `History::changed` names every page of the earlier version when there is a base between the two.

**Test.** `a_version_from_before_a_base_is_restored_forked_and_verified_though_its_file_was_longer`.

**Cost.** None. A database that was restored across such a base must be restored again, and a fork that was made across one keeps
its false digests.
