# Writes succeeded in a transaction that had lost

**Found by** outside readers of 0f4ad6b.

**How it showed.** After a lost `COMMIT`, inserts succeeded and were never saved, once a savepoint had been released (`client/release_lifts_poison`)
or under an authorizer that denies pragmas (`client/refused_pragma_disables_poison`). There a write could also meet the mark of a loose rowid, or the
connection stay read-only. And we switched off the application's own `query_only` (`client/query_only_is_switched_off`).

**Cause.** `query_only` was lifted for any `RELEASE` and never put back. Our pragmas were taken for applied whatever came of them.

**Fix.** It is lifted only until that statement ends, and the application can't lift it. A pragma counts once SQLite has shown it to the file
(`guards.rs`). If ours are refused, the connection goes by pages and the trace callback interrupts a write that must not start. If neither can stop
writes, a lost `COMMIT` rolls back, with `SQLITE_INTERRUPT`. Only what we have set is lifted, and that is tried until it works.

**Test.** `no_write_succeeds_after_a_lost_commit_whatever_comes_between`, `no_write_is_lost_after_a_lost_commit_if_an_authorizer_refuses_pragmas` and
`query_only_is_left_as_the_application_has_set_it`.

**Cost.** Under such an authorizer writes go as pages too. Not measured.
