# After a change of the schema, a lone write to a virtual table was not run again

**Found by** an independent tester of the core, on be8351f. 0f4ad6b did not have it.

**How it showed.** After anyone's DDL, each connection's first lone write to an FTS or R-tree table was busy at its first conflict, whatever its `busy_timeout`.

**Cause.** Such a write is run again only if the trace callback has heard it start, and so hears what its module does. When SQLite prepares a statement
again for a new schema, it tells of the first run's end, and of no second start.

**Fix.** That second run counts as heard, unless the application has a trace callback of its own.

**Still open** with such a callback. The README has it in the row of `client/unheard_write_gives_schema_error`, but no script shows it.

**Test.** `a_write_to_a_full_text_index_is_run_again_though_it_has_just_met_a_new_schema`.

**Cost.** None.
