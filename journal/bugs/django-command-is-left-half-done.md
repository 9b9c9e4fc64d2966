# A management command was left half done

**Found by** an independent test of the packages.

**How it showed.** With the middleware listed, a loop that saved inside `iterator()` died at the site's next commit.

**Cause.** Django makes no middleware for a command, and only the middleware turned on the lock and the putting aside of rows.

**Fix.** The backend always puts the rows aside. It turns the lock on if the settings list the middleware. A migration in such a process still
runs beside writers, or it could not build an index while the site writes.

**Test.** `djangos_commands_work_on_the_database_or_fail`.

**Cost.** The transactions of such a site's commands and workers take turns.
