# A corrected clock cost `at=` for a whole boot

**Found by** an independent test of the fixes to clocks. It was new with f11792b4.

**How it showed.** A lone server's date was put back by 8 s. After the next reboot, all times since were refused.

**Cause.** The doubt did not keep the step's size.

**Fix.** It is a [shift](../doubtful-times.md#shifts) now, which bars only the times within that size after a commit. Those have to stay refused, since the step may have been the error.

**Test.** `clocks/corrected_clock_costs_whole_boot` and `a_date_that_was_put_back_costs_after_a_reboot_only_the_times_just_after_commits`.

**Cost.** About 70 bytes of the manifest for each of up to 16 shifts.
