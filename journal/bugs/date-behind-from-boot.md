# A date that was behind from a boot showed later commits

**Found by** an independent test of backups.

**How it showed.** A lone server started an hour behind, committed, and was put right. `at=` almost an hour before that commit had it.

**Cause.** A step ahead put earlier commits in doubt only if a step back had come first.

**Fix.** Any unexplained step ahead that drift does not account for gives that boot's commits a [shift](../doubtful-times.md#shifts). A reboot with a right clock is no measured step, and costs nothing.

A new test also found that a date which was before the last commit at a boot, and was then set, had all the times in between refused as skipped. Those up to that commit now open.

**Test.** `clocks/date_behind_from_boot_shows_later_commit`, `a_date_that_was_behind_from_a_boot_bars_the_times_just_after_its_commits` and the two after it.

**Cost.** A virtual machine that is paused for over 5 s looks the same. Afterwards `at=` is refused, for good, for the earlier times of that boot which follow a commit by less than the pause. In a busy database that is all of them.
With three machines it is only the last minute. `version=` and a commit's own time still work.
