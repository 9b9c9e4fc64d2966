# A lone insert whose row was left out of a partial unique index was busy at once

**Found by** an independent tester of the core. 0f4ad6b has it too.

**How it showed.** A unique index was on `json_extract(doc, '$.email')`, where that is not null. Six processes added documents with no email, outside a transaction and with a `busy_timeout` of a minute.
About 1% got "a statement that had been given ids ahead of other writers did not end as planned", and were not run again.

**Cause.** The dry run can't foresee the key, and expects a new entry. None comes, so the statement is abandoned as it commits, with the mark for its rowid in place. That failure was
returned before another run was considered.

**Fix.** A statement that fails only as it commits, and only for going as rows, is run again by pages, on [the usual conditions](../commit-point.md#running-an-autocommit-statement-again). Nothing has been sent by then.

**Test.** `a_lone_insert_whose_row_is_left_out_of_a_partial_index_is_not_busy`.

**Cost.** A second run. Inside a transaction, or where it can't be run again, the statement is busy as before.
