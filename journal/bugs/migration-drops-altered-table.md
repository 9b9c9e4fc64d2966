# A migration that altered a table and dropped it unseen was not checked

**Found by** an independent test of the fixes to the packages.

**How it showed.** It committed with orphaned rows.

**Cause.** An altered table was left out of the comparison altogether.

**Fix.** Every older table must still exist, or the foreign keys are checked.

**Test.** `in_python_a_caller_is_told_what_was_saved`.

**Cost.** None.
