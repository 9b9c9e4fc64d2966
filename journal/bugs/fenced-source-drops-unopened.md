# A fenced source dropped a database that it could not open

**Found by** an independent reading of the code.

**How it showed.** `drop --forever` succeeded there.

**Cause.** That path had no owner, and so no check of the ties.

**Fix.** It has the check, except in a follower, where such a drop has the database copied afresh.

**Test.** `a_fenced_source_drops_no_database_that_it_cannot_open`.

**Cost.** None.
