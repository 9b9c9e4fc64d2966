# An extension of version 4 was told to try a fenced source again

**Found by** an independent test of backups and recovery.

**How it showed.** Every write was busy.

**Cause.** `ReadOnly` reached it as `Unavailable`.

**Fix.** It is sent as `Denied`. No refusal of that version gives `SQLITE_READONLY`.

**Test.** `an_old_extension_is_not_told_to_try_a_follower_again`.

**Cost.** None.
