# A dropped copy answered for times that it had never heard of

**Found by** an independent test of the operator's commands.

**How it showed.** A database took commits and was dropped for good while `follow` was down. After a planned promotion and `undrop`, `at=` gave old rows and versions were used twice.

**Cause.** A whole promotion took every copy for whole.

**Fix.** A dropped copy is whole only if it has stored that it had every commit up to its drop. Any other gets a gap, in a promotion or through a backup. If the original was dropped once more, the copy gets that date.
A gap for every dropped copy was simpler, but versions would have leapt after an ordinary drop.

**Test.** `a_copy_that_has_missed_commits_before_a_drop_for_good_comes_back_with_a_gap`.

**Cost.** A copy that an earlier release dropped comes back with a gap though it may be whole.
