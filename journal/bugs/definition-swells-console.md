# A table's definition, or a row of nulls, took gigabytes to read

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** A `CHECK` with a list of 16 MB made the console's own process take 1 GB for one view of the hot tables, which the
cluster's page asks for by itself, and `diff` as much. A definition of 1 MB with a thousand semicolons after it was parsed a thousand times.
A row of 40 MB whose record is all header took `diff` past 1.5 GB.

**Cause.** A schema was bounded by its bytes, but parsing takes some sixty times as many. The end of a definition was found by trying each
semicolon. A record could have any number of values.

**Fix.** The console answers that view in a process of its own, as it does queries. A definition of over 4 MB is refused, its end is found
in one pass, and no more than 65,536 of a record's values are kept, which is more than SQLite writes.

**Test.** `console::it_parses_no_schema_in_its_own_process` and `hostile_text::a_definition_is_parsed_at_a_bounded_cost_whatever_follows_it`
in `tests/tests/auditors`, and `a_record_of_nothing_but_nulls_takes_bounded_memory` in `crates/format`.

**Cost.** `diff` and `blame` refuse a table whose definition has over 4 MB. The console starts a process for each refresh of that view; not measured.
