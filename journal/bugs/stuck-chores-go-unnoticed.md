# A supervisor did not notice that a server's chores had stopped

**Found by** the work on [hung servers](../hung-servers.md), which left it open.

**How it showed.** By reading. With one worker stuck in the chores, or one owner deadlocked, a server let no pins or leases of writers lapse, and still answered its supervisor.

**Cause.** The answer took only a turn of each reactor, and of any one worker.

**Fix.** It now also needs the chores to have gone through all owners in the last 5 s. They share one task, which takes each owner's lock. Any other single task that waits for ever is still
not noticed.

**Test.** `a_server_whose_chores_are_stuck_gives_no_sign_of_life`. It tests the new check, and not a supervisor with a real hang.

**Cost.** None.
