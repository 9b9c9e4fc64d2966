# What owners kept for a tenant was charged to nobody

**Found by** outside readers of 0f4ad6b.

**How it showed.** `security/loose_ids_exhaust_server_memory`: 14 MB of loose ids for each database, for good.
`security/closing_connection_stalls_neighbours`: a million idle writers, which were all ended at once on a thread that reads sockets.

**Cause.** The sequencer bounded these for each database only.

**Fix.** Every second an owner charges what its sequencer keeps, beyond 64 KB, to the tenant that wrote last (`owner/kept.rs`). If there is no room,
or the database is idle, the sequencer forgets its loose ids and what it has learned of most trees. If that is not enough, only commits and holders
are served. A connection that closes tells its owners for 1 ms, and leaves the rest to a task in its tenant's time.

**Test.** `loose_ids_count_against_their_tenant_until_the_database_is_idle` and `idle_writers_count_against_their_tenant`.

**Cost.** A database that has been idle after heavy use learns its concurrency limits again, and `pagefold hot` then knows only its 200 costliest
trees. Not measured.
