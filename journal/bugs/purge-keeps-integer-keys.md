# Deleted rows' integer keys outlasted every purge

**Found by** an independent test of tenants.

**How it showed.** Under `secure_delete on`, the newest version still had some of 900 deleted card numbers.

**Cause.** SQLite leaves a deleted row's rowid as a divider in an interior page. Those bytes are in use, so the owner does not zero them.

**Fix.** A purge of such a database walks its tables at a snapshot, and replaces each such divider with the last rowid before it. It commits 256 at a time under the exclusive lock, and prints the time.
55 purges beside four writers left the same rows as a model, and a sound file.

**Not chosen.** Doing it in the commit that deletes the row would make that write an interior page, and so conflict with its neighbours. So these keys go one window after the first purge, and not after their deletion (`tenants/integer_keys_outlast_first_purge`).
A second look, on paper, found that it is also unsafe. The writer's SQLite would keep the old divider in its cache, and put a later row on the wrong side of the new one. Nor can a purge mend the versions in between, whose digests cover those bytes.
What would do is an owner that makes such commits by itself soon after a deletion. It makes none today.

**Test.** `tenants/purge_keeps_deleted_integer_keys`.

**Cost.** Under that setting a purge reads every table's leaves, and may add versions that change no row.
