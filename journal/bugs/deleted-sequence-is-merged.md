# A sequence that was deleted by hand was merged as no serial run would have it

**Found by** an earlier review, which thought it harmless. An independent test of 5645dc8 showed that it gives a wrong id.

**How it showed.** A large transaction had an `INSERT … SELECT` that found no rows. Another deleted that table's row of `sqlite_sequence`, and committed first. In that order SQLite
puts the row back. It stayed away, so a later `UPDATE sqlite_sequence` changed nothing.

**Cause.** A row counted as used only if its table was read or it was written. Such an insert does neither, and still depends on the row being there.

**Fix.** Sequences are merged only if every row of the snapshot is still there under its name. SQLite itself removes or renames one only with a change of the schema, which is a conflict anyway.
The owner, a moving snapshot and an index that catches up all use the same check.

A row that is added by hand had the like effect, if a migration made and dropped a table of that name. So a change of the schema is merged only if each new row has a table.

**Test.** `a_sequence_that_is_deleted_by_hand_is_put_back_by_a_later_insert_of_no_rows`, and the test after it.

**Cost.** Two more scans of that table at a merge. Deleting any row by hand makes the open large transactions that use `AUTOINCREMENT` lose.
