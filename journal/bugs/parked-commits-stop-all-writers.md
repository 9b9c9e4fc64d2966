# Commits that waited for ids kept all of the log

**Found by** outside readers of 0f4ad6b.

**How it showed.** `security/parked_commits_stop_all_writers`: 41 tiny commits behind a rowid allocation stopped every other tenant's writers.

**Cause.** A commit took its room in the log on arrival, and gave it back only for some kinds of wait.

**Fix.** A commit takes its room when it is ordered, and no sooner. Whatever is still with the sequencer after it has been judged passes through
`Waiter::park`, and leaves the backlog there. The list of kinds of wait is gone.

**Test.** `commits_that_wait_for_ids_keep_no_room_in_the_log`.

**Cost.** When the log is nearly full, a commit may be refused after it has been validated, and not before. Not measured.
