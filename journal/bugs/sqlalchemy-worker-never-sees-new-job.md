# A SQLAlchemy worker never saw another job

**Found by** an independent tester.

**How it showed.** A worker that polled on one session, and committed only after a job, found nothing for good once it had found nothing once.

**Cause.** The dialect begins a transaction at the first query, so that the commit is validated against all reads. Every poll read that snapshot.

**Fix.** A session outside a block that repeats its only query, which gave no row, gets a new snapshot. The new answer replaces all that it had learnt.

**Still open** for a poll whose parameters change, as with the time, or that gives a row, as a count does. Two wider rules were weighed. Ignoring the parameters would leave
"is this name free?" unvalidated for all names but the last. Repeating the earlier queries on each new snapshot takes quadratic time.

**Test.** `tests/scenarios/packages/sqlalchemy_worker_never_sees_new_job.py`, and `tests/known-bugs/packages/sqlalchemy_worker_with_clock_sees_no_job.py`.

**Cost.** Under `lock_transactions()`, such a session polls without the lock once it has let that go, and takes it again to write. That write can be busy if another has changed what the last poll read.

**The fix dropped the lock.** An independent tester found that with `writers=one`, a session that had repeated an empty query then wrote without the lock, and lost at its commit. The new transaction was always named `concurrent`.
It now has that name only under `lock_transactions()`, and then takes the lock at its first write. The test is `tests/scenarios/packages/repeated_query_makes_session_lose.py`.
