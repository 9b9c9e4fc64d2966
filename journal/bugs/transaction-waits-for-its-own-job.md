# A Node transaction stalls while it awaits a job that is in `retry` (open)

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** `programs/transaction_waits_for_its_own_job`. The job writes only once its timeout has passed, which is 10 s by default. Nothing is lost or doubled.

**Cause.** A request that can be repeated [waits for another's transaction](node-request-meets-anothers-transaction.md) on its connection. Nothing shows that the transaction is waiting for it in turn.

**Fix.** None. If it joined sooner, any request could be answered and then rolled back with another, which is worse.

**Test.** The script, which is expected to fail.

**Cost.** None.
