# A row that RETURNING had given was lost while the owner was sound

**How it showed.** `client/known_returning_row_is_lost` shows six ways. The next use reports each.

**Cause.** With no room for a temporary file, the failure was put off until the commit. Under the application's own trace callback, the statement
could join a write that an attached file had made busy, and that had no lock.

**Fix.** A write that fails before the first row fails the statement. An unheard write outside a transaction takes the lock if a later file could stop
it halfway. **Four ways are still open.** A token that expires, and a process that is stopped, happen after the row is out. A statement that passes
the size limit by 64 MiB without spilling a page (a large `cache_size`, or `cache_spill=OFF`) makes no call to the file before its row, and the trace
callback can't stop a row. `max_page_count` would stop it, but can only be set by a statement, which can't run inside the lock that tells us the
limit. To save such a commit would give any tenant a way round its limit. A commit that reaches no owner within `PAGEFOLD_TIMEOUT` loses its row too.

**Test.** `no_row_is_handed_out_by_a_statement_whose_pages_cannot_be_kept` and
`a_row_that_is_handed_out_beside_a_write_that_another_file_has_made_busy_is_saved`.
What is still open is shown by `client/returning_row_is_lost`, which is expected to fail.

**Cost.** With its own trace callback and an attached file, a connection's lone writes take the exclusive lock. Not measured.

At first such a write asked for the lock after its snapshot at every try, and starved. Its second try now begins under the lock
(`a_write_that_needs_the_lock_beside_an_attached_file_waits_for_it_once`).
