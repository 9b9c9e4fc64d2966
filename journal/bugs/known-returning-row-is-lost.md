# A row that RETURNING had given was lost while the owner was sound

**Found by** outside readers of 0f4ad6b, who reproduced what its documents admitted.

**How it showed.** `client/known_returning_row_is_lost` shows six ways. The next use reports each.

**Cause.** With no room for a temporary file, the failure was put off until the commit. Under the application's own trace callback, the statement
could join a write that an attached file had made busy, and that had no lock. A token's end took its reservations with it. And a statement that spills no page (a large `cache_size`, or
`cache_spill=OFF`) makes no call to the file before its row, so nothing saw it pass the size limit.

**Fix.** A write that fails before the first row fails the statement. An unheard write outside a transaction takes the lock if a later file could stop
it halfway.

For 10 s after its token has expired, the holder of a reservation may renew it, fetch pages and commit. Nothing else is served, and a revoked token gets no such time.
A transaction that has asked for the lock can be told of a failure, so its commit is refused, and the extension gives its lock back at once.

What SQLite's cache may hold unspilled has to fit in the room that is left, plus 48 MiB of the owner's margin. A setting that allows more is lowered to 48 MiB as such a statement takes the lock,
and what may still be unspilled is counted against the room. `cache_spill=OFF` holds for all of a connection's files, so it is put back with the lock.
At first `cache_size` was lowered even if `VACUUM` had dropped the schema since the statement was prepared. SQLite then loaded it in the middle of beginning a transaction, and crashed.

**Still open.** SQLite commits only at the reset, and nothing can make it do so sooner. So the row is lost to whatever must end the reservation before that:

- The process is stopped for over 3 s, and another writer takes the id (the script's `pause`). A frozen holder is promised to lose its lock after 3 s, and exact ids leave the next writer no other id to take.
- The token is revoked, or has been expired for 10 s. To wait for good would be to have no expiry.
- It has the exclusive lock, and a proxy [closes its connection in good order](orderly-close-loses-returned-row.md).
- No owner is reached within `PAGEFOLD_TIMEOUT`, which is the application's own bound on the wait.

A cache that can't be lowered has [an entry of its own](returning-row-passes-size-limit.md).

**Test.** `no_row_is_handed_out_by_a_statement_whose_pages_cannot_be_kept`,
`a_row_that_is_handed_out_beside_a_write_that_another_file_has_made_busy_is_saved`,
`a_row_that_is_out_is_saved_though_its_token_expires_and_nothing_else_is`, `a_transaction_under_the_lock_ends_with_its_token`,
`a_cache_that_is_too_large_is_lowered_safely_though_the_schema_has_been_dropped`, `spilling_is_off_again_in_every_file_once_a_statement_has_given_its_rows` and
`no_setting_of_the_cache_lets_a_statement_give_a_row_far_past_the_limit`.
What is still open is shown by `client/returning_row_is_lost`, which is expected to fail.

**Cost.** With its own trace callback and an attached file, a connection's lone writes take the exclusive lock. Not measured.
A client that has a reservation as its token expires can keep it, and commit once, for up to 10 s more. With an extension of an earlier release, so can a `BEGIN EXCLUSIVE` keep its lock.
`cache_spill=OFF` becomes a spill at 48 MiB while `RETURNING` has the lock, and a `cache_size` that is larger than the room left becomes 48 MiB for good. A statement that spills a cache of over 48 MiB can be refused up to that cache's size short of the limit.

At first such a write asked for the lock after its snapshot at every try, and starved. Its second try now begins under the lock
(`a_write_that_needs_the_lock_beside_an_attached_file_waits_for_it_once`).

**Since then** [a change of design](../holders.md) has replaced this fix, or settled what it left open.
