# A query hung beside an integrity check that was not reset

**Found by** outside readers of 0f4ad6b.

**How it showed.** A `SELECT` waited for ten minutes, despite `sqlite3_interrupt` (`client/open_check_hangs_reads`).

**Cause.** While any check was running, every busy read was waited out as an overload.

**Fix.** A check that waits at a row does not count while another statement is stepped. A page that is refused after a commit is never waited for, and
an interruption ends a check's wait.

**Test.** `a_query_beside_an_integrity_check_that_is_not_reset_does_not_wait`.

**Cost.** None.
