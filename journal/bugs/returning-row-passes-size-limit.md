# A cache that could not be lowered let `RETURNING` give a row far past the size limit

**Found by** the developers, who listed it as they [lowered the cache](known-returning-row-is-lost.md) for such statements.

**How it showed.** An `INSERT … RETURNING` of 80 MiB gave its row in a database that may have 1 MiB, and was not saved.

**Cause.** A statement that spills no page makes no call to the file before its row. An authorizer can refuse the pragma that lowers the cache, and a `cache_spill=OFF`
that was given to another of the connection's databases is not shown to ours. Nor is `cache_size` lowered unless the schema is known to be loaded.

**Fix.** As such a statement takes the lock, its pager's `max_page_count` is lowered to the room that is left, plus 48 MiB. SQLite then fails it with `SQLITE_FULL`, whatever the cache.
The application's own limit is put back as soon as anything is heard after the first row, since `SQLITE_FULL` would then roll that row back.

**Still open** in two ways, which `client/returning_row_passes_size_limit` shows. It is expected to fail.

- Without SQLite's private memory. The pragma can't stand in, since it begins a transaction, and the authorizer refuses it too.
- If a module or another statement writes so much after the row. It joins the same commit, and any error that a file gives to its writes rolls all of that back. Its size is not known
  as it starts, and to refuse every write beside an open `RETURNING` would break ordinary loops. If the owner saved whatever a client says it owes, there would be no limit.

**Test.** `no_row_is_given_far_past_the_limit_though_the_cache_cannot_be_lowered` and `once_a_row_is_out_the_applications_own_limit_on_pages_holds_again`.

**Cost.** One more write to SQLite's private memory. Speed was not measured.

**Since then** [a change of design](../holders.md) has replaced this fix, or settled what it left open.
