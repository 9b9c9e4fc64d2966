# A row that Django saved outside a transaction kept other requests from being served again

**Found by** a run of `tests/programs/run`, beside the [check of the promises](../promise-check.md).

**How it showed.** In `tests/programs/run wagtail-retry`, 25 of 320 requests failed with "database is locked", where none had before. It came with
[the counting of unreported commits](commit-for-a-request-is-repeated.md), and was in no release.

**Cause.** Django inserts with `RETURNING`, which commits as the row is fetched. The backend reported only what was committed inside `execute`. So that commit
passed for a bare connection's, and no request that was under way in another thread could be repeated.

**Fix.** Once `execute` has reported a write outside a transaction, fetching from that cursor or closing it is not counted again.

**Test.** `test_a_request_is_served_again_though_another_has_saved_a_row_with_returning`, in `tests/tests/clients/middleware.py`.

**Cost.** One more Python call for each fetch. Not measured.
