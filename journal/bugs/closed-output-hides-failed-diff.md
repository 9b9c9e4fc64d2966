# `diff` exited with 0 once nobody read it

**Found by** reading the code, during the work on this release. Who read it was not recorded.

**How it showed.** By reading, and then in the test: a `diff` that would have met a damaged pack succeeded if its reader had gone before then.

**Cause.** It stopped at the first write that found its output closed, and took that for success.

**Fix.** It goes on to the end, as the commands that change something do.

**Test.** `a_diff_that_meets_damage_fails_though_nobody_reads_it_by_then`.

**Cost.** `pagefold diff … | head` shows its lines as soon as before, but ends only when all has been compared.
