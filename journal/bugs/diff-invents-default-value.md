# `diff` showed a default that no query gave

**Found by** outside readers of 0f4ad6b.

**How it showed.** After `ADD COLUMN fee TEXT DEFAULT 0.00`, older rows read `'0.00'`, and `diff --sql` brought them back as `'0.0'`
(`backups/diff_invents_default_value`).

**Cause.** The default was evaluated by the built-in SQLite 3.55, which rewrites the literal. Earlier releases keep it.

**Fix.** A number in a column of text is kept as it was written. The releases disagree on such a row, and this is the reading that loses nothing.

**Test.** `an_added_column_of_text_has_its_default_as_it_was_written`.

**Cost.** None.
