# A function without its lock could still change the schema

**Found by** a review.

**How it showed.** A function that had read on a second connection, and given its lock up, was refused if it changed a row. A view or a `user_version` with the old value was saved.

**Cause.** `check_guarded` took an unchanged `total_changes` for "nothing written".

**Fix.** It also compares `schema_version`, `user_version` and `application_id`.

**Test.** `tests/scenarios/packages/function_changes_schema_by_unguarded_read.py`.

**Cost.** Three pragmas as a function that has the lock begins.
