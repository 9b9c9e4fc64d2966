# A step was refused for a column named changes

- **Found by** an independent tester of the fixes.
- **How it showed.** `UPDATE items SET changes = changes + 1` was said to depend on foreign keys. 0.2.0 applied it.
- **Cause.** `run_both_ways` takes the bare word for a call of the function, and refuses `RETURNING` where it would need a second run.
- **Fix.** Only a call counts. A statement with `RETURNING` is still refused, since its rows would be those of the run that is not saved.
- **Test.** `programs/step_with_column_named_changes_is_refused`.
- **Cost.** None.
