# The feed mistook one break in a history for another

**Found by** an independent test of the tools for tenants.

**How it showed.** `undrop --replace` ended the feed with "its history was cut". A live fork whose cursor had expired was called dropped. A database with one
unreadable version was never printed again.

**Cause.** Whether a name had changed hands was inferred from dates, but an undropped database is older than the one that it replaces, and a fork begins with
its parent's time. A damaged version was tried for ever, though a history never changes.

**Fix.** The cursor has the database's id. For one that a consumer has written, the log's undrops are asked. After a damaged version, the feed goes on with a
snapshot of the first sound one among the next 16, or else of the newest.

**Test.** `an_undrop_that_replaces_a_database_is_followed`, `a_fork_whose_cursor_has_expired_is_not_called_dropped` and
`a_database_is_followed_again_once_its_schema_is_mended`.

**Cost.** The previous release refuses a cursor with ids.
