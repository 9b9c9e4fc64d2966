# A write beside slow changes of the schema waited many times its busy timeout

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** Amid frequent DDL and hundreds of writers, a statement took 45 s with a `busy_timeout` of 8 s. Beside two connections that took turns at changes of a second each,
an `INSERT` with a timeout of 2 s waited for all 14 s. 0f4ad6b does the same, and a local file was busy after 2 s.

**Cause.** The write got its turn in time, found a new schema, was prepared again and went to the back of the line. SQLite starts the busy handler's count afresh for each such try.

**Fix.** From the third try on, all the time since the first ended is taken out of what the handler allows. So a write to the main database is busy after twice its timeout at worst, as it can be on a local file.
The tries are counted by the trace callback, so a connection that stays unheard does as before.

**Still open** there: `client/unheard_write_gives_schema_error`, which is expected to fail, prints how long its write took. No other way to count the tries was tried.

**Still open** too where the handler really sleeps, as in a database that is attached to `:memory:` (`transactions/attached_write_outwaits_timeout`, which is expected to fail). With a timeout of 2 s a write waited 11 s.
Such a handler tells its limit only by sleeping through it. Asking it for the time so far at every try [starved the write](write-beside-migration-starves.md), which is worse.

**Test.** `the_tries_of_a_write_that_keeps_finding_a_new_schema_share_one_busy_timeout` and `a_try_that_goes_at_once_gets_no_new_busy_timeout`.

**Cost.** A write that would have got through after many times its timeout is now busy.
