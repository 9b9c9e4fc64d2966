# `--history` turned off the check for missing commits

**Found by** outside readers of 0f4ad6b.

**How it showed.** `backups/history_option_hides_missing_commits`: with `--history last`, or a history of another database,
`recover` exited with 0 and lacked commits.

**Cause.** The check ran only if there was no `--history` at all, and `last` chose nothing beside a database that the cluster had.

**Fix.** Each database is checked. `last` brings that history back beside it. What is lacking fails the command unless the
operator has made a choice for that database, and is then a warning.

**Test.** `the_last_history_comes_back_beside_a_database_that_lacks_some_of_it`.

**Cost.** None.
