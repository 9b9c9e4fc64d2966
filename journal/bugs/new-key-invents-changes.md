# `blame` and `diff` invented changes when a table got another key

**Found by** an independent test of the operator's tools.

**How it showed.** After a rebuild that changed no row, `blame` gave another row's history, and `diff` reported updates. `diff --sql` also left out a DELETE
when a key went from the largest integer to the real 2^63.

**Cause.** A key's values were applied by position, whatever its columns were. The cast of 2^63 saturates.

**Fix.** `diff` matches both versions by the later key's columns. `blame` puts the values in the older key's order, or finds the row in the last version before
the change and follows it by the key that it had. A row that was deleted before that version is not found by the new key.

**Test.** `a_row_keeps_its_history_when_its_table_gets_another_key` and `the_largest_integer_is_not_the_real_after_it`.

**Cost.** `blame` reads the whole table once for each change of its key, and refuses if several rows had the new key.
