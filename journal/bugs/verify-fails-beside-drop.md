# `recover --verify` failed for a database that was dropped for good while it ran

**Found by** a tester, once.

**How it showed.** It exited with 1, and said "shop is not recovered: the database does not exist". Nothing was wrong, and a second run succeeded.

**Cause.** It found the database present, and then asked a server to store its checkpoint again. A drop between the two made that fail.

**Fix.** If the check of a database fails, it asks again what has become of that. One that has been dropped for good gets only a warning.
The error stays if the source in `--from` has the database, since a second run then has something to do: it brings that back as dropped.

**Test.** `a_repair_does_not_fail_for_a_database_that_is_dropped_for_good_meanwhile`, which drops it before each of the command's requests in turn.

**Cost.** None.
