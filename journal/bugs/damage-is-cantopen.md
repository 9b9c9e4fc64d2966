# Damage that an open met looked like a missing database

**Found by** an independent tester of the promises, on be8351f.

**How it showed.** With a pack's table of contents damaged, opening `version=N` gave `SQLITE_CANTOPEN`, as for a version that has expired. The documents promise `SQLITE_IOERR_DATA`.

**Cause.** The table of result codes made an exception for damage during an open.

**Fix.** The exception is gone.

**Test.** `an_open_that_meets_damage_says_so`.

**Cost.** An `ATTACH` that meets damage is now an I/O error. An open transaction survived that in 8 tries of 8.
The open of a database that is lost and has not been recovered gives `SQLITE_IOERR_DATA` too.
