# A source that was recovered in place could not be followed again

**Found by** an independent test of backups and recovery.

**How it showed.** `follow` said for ever that another cluster answered.

**Cause.** The identity was only in the commit store.

**Fix.** It comes back [with the ties](recovered-source-takes-writes.md).

**Test.** `a_source_that_is_recovered_in_place_waits_for_its_follower_and_is_followed_again`.

**Cost.** One more read for each overview.
