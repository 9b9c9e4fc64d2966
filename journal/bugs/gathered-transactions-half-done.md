# A view that gathered two transactions was left half done

**Found by** an independent tester of the clients, on bcdbedd.

**How it showed.** With `await asyncio.gather(book(), book())` under Django's middleware, up to 12 of 300 requests failed with one of the two saved.

**Cause.** The first lost. The second committed while that error was on its way to the middleware, so the request could not be repeated.

**Fix.** A request that is about to have its first effect begins again under the lock if another of its tasks has lost. A task that has met the error itself may have dealt with it, and goes on.

**Still open:** transactions that are open at once, in several threads (`programs/parallel_transactions_are_half_done`, which is expected to fail). With this fix 2 or 3 of 300 are still half done.
One commits before the other has lost, and may itself be what that loses to. The lock for the second would keep the first out, and a thread that has yet to begin can't be seen.

**Test.** `test_and_one_whose_other_task_has_lost` in `tests/tests/clients/middleware.py`.

**Cost.** A view that catches a busy error of one of its tasks, and then saves something, now runs again from its start, under the lock.
