# `undrop --replace` swapped the other database back in when it was run again

**Found by** a reading of [an earlier fix](repeated-undrop-brings-back-stand-in.md).

**How it showed.** Both runs succeeded, and the second put the stand-in back in service. If the first had found the name free, the second took an older drop.

**Cause.** Without `--id` it means the last drop, and its own work changes which that is.

**Fix.** It refuses if the log shows that an `undrop` brought back the database which has the name, and gives the `--id` for a swap. That needs no order of dates: a database that is brought back keeps the name until it is dropped.

**Not chosen.** Succeeding with no change. Whoever meant to swap back would take that for done.

**Test.** `an_undrop_that_is_run_again_after_it_has_succeeded_changes_nothing`, which failed before. A test that swapped back on purpose now gives the id.

**Cost.** Swapping back needs `--id`. If the name is taken, the command reads the log from a day before the last drop.
