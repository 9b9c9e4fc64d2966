# `query` altered its answers

**Found by** an independent test of the tools for tenants.

**How it showed.** Beside a migration it printed old column names over new values. Its CSV replaced bytes that were not UTF-8. It had no `ceil` or `sqrt`, so it
could not read a table that uses one.

**Cause.** The names were taken outside a transaction. CSV went through the text that is meant for people. The built-in SQLite was compiled without those
functions.

**Fix.** The statement is prepared inside its transaction. CSV is written from the bytes, and quotes text that looks like another kind. The build has the
functions.

**Test.** `values_stay_under_their_columns_beside_a_migration`, `csv_keeps_each_values_bytes_and_kind` and `a_query_has_the_functions_of_a_default_sqlite`.

**Cost.** None.
