# After a restart with a date that is behind, a lone server refuses fresh versions (open)

**Found by** a tester. 0f4ad6b has it too.

**How it shows.** A lone server restarts while its date is 50 s behind, commits, and is put right. In a window of 25 s, a version that was replaced a moment ago has expired. Nothing is deleted.

**Cause,** from reading the code. The restart takes the tally back to the slow date, so too little backdating is noted. The window then takes the corrected date at its word, [as it does one that is ahead](fast-clock-refuses-window.md).

**Still open, rank 3.** No fix was tried.

**Test.** `backups/restart_behind_refuses_window`, which is expected to fail.
