# A Django request was left half done by a write outside a transaction

**Found by** an independent tester of the clients, on be8351f.

**How it showed.** Under `RetryMiddleware`, a view saved a payment and then ran `update(until=F("until") + timedelta(days=1))`. That lost a conflict, and the request failed with only the payment saved.

**Cause.** Only `atomic` takes the lock. The extension runs a lone statement again, but not one that calls a function, and Django registers many.

**Fix.** Once the work can't be repeated, the backend runs such a statement again, up to 20 times and within `busy_timeout`. A busy statement has saved nothing.
The lock was rejected: by default every write in Django is a lone one, so most requests would take turns.

**Still open.** `programs/lone_write_is_left_half_done`. A function of the program's may have effects, so nothing is run again on a connection that has one which is not `deterministic`.
SQLAlchemy's `AUTOCOMMIT` is as before.

**In Node** the package now does the same, unless the connection has an aggregate, a virtual table of the program's, an extension, or a function that is not `deterministic`.
With Express and four processes, 107 of 400 requests were half done, and 53 with `PAGEFOLD_SQLITE_INTERNALS=off`. Now none is. For the other connections a trial put the write in `BEGIN EXCLUSIVE`.
A function that logs through a second connection then waited for its own lock and failed, with no rival at all, and so did `VACUUM`. It was left out.
Test: "nor is it left half done by a write outside a transaction, unless that may call a function with effects" in `tests/tests/clients/package.js`.

**Test.** `test_nor_is_one_whose_write_outside_a_transaction_calls_a_function` in `tests/tests/clients/middleware.py`.

**Cost.** None without a conflict.
