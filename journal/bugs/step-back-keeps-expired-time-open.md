# After the dates had been behind, an expired time was answered

**Found by** the independent check of the promises, once, and explained by an independent tester with `step_back_keeps_expired_time_open`.

**How it showed.** All dates were an hour behind for 8 s, with commits. For one window after that, times opened up to 8 s after they had expired. The rows were right.

**Cause.** Commits that may be dated too early are kept longer, and one function gave the start of the window both to collection and to `at=`.

**Fix.** `at=` goes by the window alone. Only `version=`, and a time that is in doubt, reach back further. The only such time that is ever answered is a misdated commit's own.

**Test.** `clocks/step_back_keeps_expired_time_open`, and `a_commit_that_is_dated_too_early_opens_no_expired_time`.

**Cost.** None.
