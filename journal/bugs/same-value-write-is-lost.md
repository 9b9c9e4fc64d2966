# A write of what an old snapshot held succeeded, and was not saved

**Found by** outside readers of 0f4ad6b.

**How it showed.** `client/same_value_write_is_lost`: beside an open cursor, or under `staleness=`, `SET enabled = 0` succeeded and left another
writer's earlier 1.

**Cause.** A write that changed no byte was never sent to the owner, and counted as a reader of its snapshot. That is right only if the snapshot was
the newest when the write began.

**Fix.** A statement that writes never takes a stale snapshot. A write that changes nothing is validated at its commit, unless it took its own snapshot or has a
reservation. The client asks the owner which pages have changed since, and hashes its ranges in the newest version. An empty commit would have been
simpler, but makes a version, and a new request would have needed a new protocol. After a refusal the next snapshot is the newest.

**Test.** `a_write_that_changes_nothing_beside_an_older_cursor_is_validated`, `a_write_that_changes_nothing_after_a_read_is_validated_by_its_rows` and
`a_write_of_what_a_stale_snapshot_holds_is_not_lost`.

**Cost.** Such a commit takes a round trip or more, and can be busy. That includes one after a plain `BEGIN` and a read. Interior pages that it read as
pages are compared whole, so it can be busy where a real change would not be. Not measured.
