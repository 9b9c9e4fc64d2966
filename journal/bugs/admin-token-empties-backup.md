# A forged checkpoint made a backup delete what it had

**Found by** outside readers of 0f4ad6b.

**How it showed.** `backups/admin_token_empties_backup`: an admin swapped in an edited checkpoint, and the next `backup` deleted
the real data. A second way was found while reading: a checkpoint that named a dropped database as its ancestor had that one's
checkpoints deleted.

**Cause.** The backup believed a source's manifest about what it covers, though a recovery takes a manifest on an admin's word.

**Fix.** Nothing under one id covers what the backup has under another. That is retired, and stays for its window. `recover`
offers it unless the later checkpoint begins with the very same layers. A database's run deletes only that database's checkpoints.

**Test.** `a_backup_keeps_what_it_has_when_an_admin_swaps_in_a_checkpoint_that_calls_it_expired`, and
`a_checkpoint_that_calls_a_dropped_database_its_ancestor_takes_nothing_from_the_backup`.

**Cost.** For one window after a recovery, a backup also keeps the layers that its source has merged or collected since: up to
twice the space. Not measured.
