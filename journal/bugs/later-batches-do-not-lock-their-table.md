# Only a process's first batch locked its table

**Found by** an independent tester.

**How it showed.** A process updated 20,000 rows again and again, and paused for 0.3 s before each `COMMIT`. Beside other writers, only its first batch was saved.

**Cause.** A write with too many rows for a dry run locks its table in its first run. If it had then used under 1,024 pages, it never did again. That is meant to let updates of a few hundred rows run side by side.

**Fix.** The statement is judged after every run. It goes without the lock only if it has used under 128 pages, held the lock for under 100 ms and not lost. One that grows past 128 pages asks at once.

**Test.** `a_batch_locks_its_table_each_time_that_it_has_much_to_lose`, and `tests/scenarios/transactions/later_batches_do_not_lock_their_table.py`.

**Cost.** Writes of 128 to 1,024 pages to different parts of one table now take turns. That was not timed.
