# In Python, a streamed response's transactions took no lock

**Found by** an independent tester of the clients, on be8351f.

**How it showed.** Under both middlewares, a view saved a payment and booked a seat in the generator of its body. With four processes, 200 payments gave 194 orders, each with status 200.

**Cause.** A server runs the body after the request's attempt has ended, so nothing knew that something had been saved.

**Fix.** Each step of the body, and its closing, runs as a part of the request that can't be repeated. Its transactions take the lock once the request has saved something.

**Still open.** `programs/streamed_transaction_loses`. A reader gives the lock up at each `yield`, and a request that has saved nothing takes none. Otherwise every download would keep all writers out.
Asynchronous iterators are as before.

**Test.** `test_a_streamed_response_takes_the_lock_once_its_request_has_saved_something` in `tests/tests/clients/middleware.py`, for both.

**Cost.** Some microseconds for each chunk. A transaction that has written and then yields keeps the lock while the client reads, as on a local file.
