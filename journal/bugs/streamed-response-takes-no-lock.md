# In Python, a streamed response's transactions take no lock

**Found by** an independent tester of the clients, on be8351f.

**How it showed.** Under both middlewares, a view saved a payment and booked a seat in the generator of its body. With four processes, 200 payments gave 194 orders, each with status 200.

**Cause.** A server runs the body after the request's attempt has ended, so nothing knows that something has been saved.

**What was tried, and failed.** 572e78b2 ran each step of the body as a part of the request, so that its transactions took the lock once the request had saved something.
That mended the case. An independent tester of that fix found two worse bugs, so **it was undone**.

- A transaction that had written kept the lock across each `yield`. One client that read slowly then stopped every writer of the database, on all machines, for as long as it liked.
- With one writer, a lock that the program had asked for with `BEGIN IMMEDIATE` was taken for ours, and given up at a `yield` or after 1.5 s. The request was left half done.

A cure must not return to the server while it has the lock. It might spool the body until the transaction ends, which has not been tried.

**Still open.** All of it: `programs/streamed_transaction_loses`, which is expected to fail.

**Test.** Three in `tests/tests/clients/middleware.py` fail with 572e78b2: `test_a_slow_download_does_not_keep_writers_out`, for both middlewares, and `test_a_streamed_body_keeps_a_lock_that_it_has_asked_for`.

**Cost.** None.
