# After one doubt, a process could read no earlier version until it restarted

**Found by** a reading of the code of 5645dc8.

**How it showed.** In a test with a mock server. Once an owner had been unable to confirm the newest commit that a process had seen, as with a damaged pack, each read of that version or an
earlier one failed.

**Cause.** A snapshot up to that version might be of another history, and the check did not ask when it had been taken.

**Fix.** An old version that is opened after the last such doubt passes. Its pages still don't come from the process's cache. A connection that was open on one before has to be opened again.

**Test.** `an_old_version_can_be_opened_anew_after_an_owner_could_not_confirm_what_was_seen`.

**Cost.** None.
