# A dropped database's copy lacked its last window and settings

**Found by** an independent test of the operator's tools.

**How it showed.** The window was lengthened just before a drop, while `follow` was behind. After a promotion and `undrop`, versions inside that window were gone.

**Cause.** A dropped copy counted as whole if it had the original's head.

**Fix.** It must have its window, settings and hold too, or it is made afresh. Doubtful times are not compared: a new copy lacks those that only the owner's steps had, and would be made again for ever.

**Test.** `regions/promotion_loses_last_settings_of_dropped`, which failed before.

**Cost.** One more copy of such a database.
