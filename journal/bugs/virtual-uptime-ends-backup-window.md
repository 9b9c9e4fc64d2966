# A container's uptime could end a window in a backup

**Found by** the developers: the documents of 0f4ad6b admitted it.

**How it showed.** By reading, and then in the test: one run from a container whose date and uptime were ahead deleted a dropped database from the backup.

**Cause.** The backup's count compared `/proc/uptime` between any two runs with the same boot id. A container shares that id, and may have an uptime of its own.

**Fix.** It reads the kernel's clock, which no file system can stand in for, and takes a time namespace with an offset for another machine.

**Test.** `a_container_whose_date_and_uptime_are_ahead_ends_no_window_in_a_backup`.

**Cost.** Time is not counted between runs whose offsets differ, so things are kept longer by that much.
