# `migrate` forgot the steps whose files were deleted

**Found by** an independent test of migrations.

**How it showed.** A new `2_b.sql` ran after a deleted `3_c.sql`. A tenant that was restored to before a deleted step never got it, and was called current.

**Cause.** A record was held only against the files that were there, and only before the lock was taken.

**Fix.** A new step must follow the deleted ones too. A database fails if another's record has an earlier step that it and the folder lack. If no database of
the pattern has reached the folder's first step, those beside it are asked. Under the lock, the record must still be the one that was planned for. Asking the
database's own history was turned down: restoring to before a bad step and deleting its file is how such a step is taken back. So a gap is not seen if no other
database has the step.

**Test.** `a_step_whose_file_is_deleted_keeps_its_place_and_is_missed_after_a_restore` and
`a_step_is_not_applied_to_a_record_that_has_changed_since_it_was_read`.

**Cost.** `--canary` reads every record. A step that only one tenant was given, and whose file is gone, fails the others until its row is deleted or the file is
back.
