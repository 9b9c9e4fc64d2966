# The one writer was busy for the padding of its file

**Found by** an independent tester of the commit path, on bcdbedd. 0f4ad6b does the same.

**How it showed.** Under `writers=one` a migration ran `BEGIN`, a query and an `INSERT`, and so had the lock. `ALTER TABLE … ADD COLUMN … CHECK` was then busy, and failed the transaction.
And a job that walked a query and committed every ten rows was busy at the eleventh. Nobody else had committed. Both began within 2 s of other writers, or of a new owner, which expects some.

**Cause.** Such a transaction is shown a padded file, so that its snapshot can move when it takes the lock. SQLite can't be shown another length afterwards. `ALTER TABLE` runs
`quick_check` on its table, and every check was refused there. The job's new pages lay behind the padding, and the owner renumbered them, so its cursor's cache was of no version.

**Fix.** A check of one table looks at neither the free list nor unused pages. The one writer may now run it in a padded file.

**Left open, and [fixed later](loops-are-busy-for-no-conflict.md):** the job (`transactions/lone_batch_is_busy`), and the counts and whole checks (`transactions/holder_is_busy_at_page_count`). Two cures were
weighed and not built, since each would harm more programs than it helps:

- With no padding under `writers=one`, a first write would be busy whenever another writer had changed the file's length. Unchanged programs don't retry.
- If a commit beside a cursor kept its page numbers, each would leave its padding behind as free pages. Many programs leave a cursor open at every commit.

`ALTER TABLE` on a table named like `"2fa"` is still busy too, as the second script shows. An independent tester found that. SQLite 3.40 reads such a name as a limit of two findings, and checks the whole file.
If that were let through, findings about the padding could use up the limit and hide a broken `CHECK`.

**Test.** `the_one_writer_checks_a_new_column_though_its_transaction_began_beside_others`.

**Cost.** None.
