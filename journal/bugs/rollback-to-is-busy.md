# Django confirmed orders that a busy `ROLLBACK TO` had undone

**Found by** an independent test of the client packages.

**How it showed.** With four writers and no fault, about 2% of confirmed orders were missing, where an inner `atomic()` was rolled back.

**Cause.** A `ROLLBACK TO` that put outdated pages in SQLite's cache was made busy, as the last chance to say so. Django swallows any error from there, and its outer block then rolls back in silence.

**Fix.** The `ROLLBACK TO` succeeds. The next read, write or commit is busy. A write would not come to the file, so it is made to fail as it starts. Beside a hook or a trace callback it is interrupted instead.

**Test.** `a_rollback_that_puts_outdated_pages_in_the_cache_succeeds_and_the_next_write_is_busy`.

**Cost.** A connection with such a hook gets an error there that it may not retry.
