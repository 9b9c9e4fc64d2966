# A write beside a long migration failed with `SQLITE_SCHEMA`

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** One connection made 200 tables, each in a transaction of its own. Each of three processes that ran a plain `INSERT` meanwhile got "database
schema has changed" three times, which no application retries. Nothing was saved. 0f4ad6b does the same, and a local file gave no error.

**Cause.** Turns are fair. The write got its own after each step, found a new schema, gave the turn up to be prepared again, and waited behind the next
step. SQLite allows 50 such tries, and Debian's build 25. On a local file the busy handler sleeps through most of the steps.

**Fix.** After five such tries the write pauses before every other one, for 4 ms and then four times as long every time. It is busy if the busy handler allows none of a pause, [on top of its earlier tries](schema-changes-outlast-busy-timeout.md).

At first it paused before each. But it has been prepared by then, so once the pause was longer than the gap between two changes no try could succeed. The [check of the promises](../promise-check.md)
found that such writers starved.

**Still open** on a connection that stays unheard, since the tries are counted by the trace callback (`client/unheard_write_gives_schema_error`, which is expected to fail). No fix was
tried. To the file, a failed change of the schema that the application repeats looks much the same, and would be held back too.

The next check found [two more faults in those pauses](write-beside-migration-starves.md).

The pauses between Debian's 25 tries then came to 284 s, so a write with a longer timeout still got `SQLITE_SCHEMA` beside a migration as long. They now go on growing, to 93 minutes in all,
and a write is busy if its handler cuts short the pause before the last try. Beside a migration of four minutes, a write with a timeout of ten went through. Only a timeout and a migration of over 93 minutes can still give the error.

**Test.** `a_write_that_finds_a_new_schema_at_every_try_waits_and_is_at_worst_busy`, and `a_try_that_has_paused_is_followed_by_one_that_does_not`.

**Cost.** Such a write can wait a few times as long as the migration takes, and in all for about twice its busy timeout. Not measured otherwise.
