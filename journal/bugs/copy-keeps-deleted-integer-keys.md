# A fork or a copy kept deleted rows' integer keys

**Found by** an independent test of the tenant tools.

**How it showed.** Of 900 deleted card numbers, another tenant could read 46.

**Cause.** SQLite leaves a deleted row's rowid as a divider in an interior page. Only bytes outside cells were cleared.

**Fix.** Each divider becomes the highest rowid before it, or the least number of its own length, so no page changes its layout. `secure_delete` has the same remains, as it has in SQLite, and is not fixed: the owner would have to add an interior page to commits that never read it. There was no time to try that.

**Test.** `tests/scenarios/tenants/copy_keeps_deleted_integer_keys.py`, which failed before.

**Cost.** Clearing reads each leaf twice, from a local file.
