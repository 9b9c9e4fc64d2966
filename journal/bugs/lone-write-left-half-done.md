# A Django request was left half done by a write outside a transaction

**Found by** an independent tester of the clients, on be8351f.

**How it showed.** Under `RetryMiddleware`, a view saved a payment and then ran `update(until=F("until") + timedelta(days=1))`. That lost a conflict, and the request failed with only the payment saved.

**Cause.** Only `atomic` takes the lock. The extension runs a lone statement again, but not one that calls a function, and Django registers many.

**Fix.** Once the work can't be repeated, the backend runs such a statement again, up to 20 times and within `busy_timeout`. A busy statement has saved nothing.
The lock was rejected: by default every write in Django is a lone one, so most requests would take turns.

**Still open.** `programs/lone_write_is_left_half_done`. A function of the program's may have effects, so nothing is run again on a connection that has one which is not `deterministic`.
Node and SQLAlchemy's `AUTOCOMMIT` are as before.

**Test.** `test_nor_is_one_whose_write_outside_a_transaction_calls_a_function` in `tests/tests/clients/middleware.py`.

**Cost.** None without a conflict.
