# In plain mode, a view's list was cut short

- **Found by** an independent tester of the fixes.
- **How it showed.** `fetchAll()` gave 1 row of 51 for a view of `SELECT 0 UNION ALL …`, as in 0.2.0.
- **Cause.** `refusal_of_doomed_query` looks for a second `SELECT` only in the query's own text.
- **Fix.** Where its tables are not known, such a query is refused if it has a `FROM`, since any name there may be a view's.
- **Test.** `programs/plain_pdo_list_of_view_is_cut`.
- **Cost.** Beside such a cursor, a query of a table-valued function is busy too, and in plain mode one of a temporary table.
