# The console showed no rows, a turned note and a stale "latest"

**Found by** an independent tester of the console.

**How it showed.** From the third page of a table, an earlier version with 150 rows said "There are no rows." A note with U+202E read "refund 1000" for 0001. The badge "the latest" stayed over a version that others had since followed.

**Cause.** The offset stayed in the address when the version changed. Only cells showed hidden characters. The badge had no time.

**Fix.** A change of version drops the offset, and an offset past the end shows the first page. Subjects and notes show hidden characters as cells do, and are saved as they are. The badge says when it was true.

**Test.** `an_earlier_page_a_turned_note_and_an_old_badge_do_not_mislead`.

**Cost.** None.
