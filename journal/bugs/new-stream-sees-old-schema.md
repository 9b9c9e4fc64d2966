# A new stream answered by an earlier stream's schema

**Found by** an independent tester of the gateway.

**How it showed.** After a confirmed migration, `foreign_key_check` found no fault, `index_list` gave no rows, and right inserts were refused (`gateway/new_stream_sees_old_schema`). After a drop and a creation elsewhere, a stream was told for good that its database was missing (`gateway/new_database_is_called_missing`). A trigger's `changes()` gave an earlier stream's count (`gateway/changes_shows_earlier_stream`).

**Cause.** A stream was handed a spare connection, and code guessed from each statement's first word whether that could be told from a new one.

**Fix.** A stream has a new connection, unless it is one `SELECT`. See [the design](../gateway-streams.md).

**Test.** `gateway/stream_starts_as_new_connection`, a random sweep against a local file, which failed on 0.2.0.

**Cost.** Each other stream opens a connection and reads the schema. See [the design](../gateway-streams.md) for the figures.
