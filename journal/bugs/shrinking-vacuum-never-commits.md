# A VACUUM that cut much off the file could never commit

**Found by** outside readers of 0f4ad6b.

**How it showed.** `server/shrinking_vacuum_never_commits`: the client gave up on a healthy owner, sent everything again, and ended busy.

**Cause.** The owner reads and hashes all pages that are cut off inside the commit's one request, which had the deadline of any other.

**Fix.** Once such a commit has been sent, it gets `PAGEFOLD_TIMEOUT` again for each 4 MiB that it cuts off. Probes still find an owner that has died,
and each call of the pack store has its own limit.

**Test.** `a_commit_that_cuts_much_off_the_file_has_time_for_that`.

**Cost.** The fix is in the extension, so an earlier one still needs a longer `PAGEFOLD_TIMEOUT`.
