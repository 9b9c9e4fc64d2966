# `transaction(fn)` returned a value though nothing was saved

**Found by** an independent reading of the packages.

**How it showed.** A function caught the error of a failed `save()` or `flush()`, and went on. On a bare connection its later writes were saved without the earlier ones.

**Cause.** Django's `atomic` and SQLAlchemy's `begin()` end in silence once they have decided to roll back, and Python begins a new transaction at the next write.

**Fix.** Each asks whether its transaction is still whole as the function returns, and raises an error if not. A bare connection asks `PRAGMA pagefold_transaction`,
which counts transactions. A savepoint would have told as much, but changes how the extension treats the transaction.

**Test.** `in_python_a_caller_is_told_what_was_saved`.

**Cost.** Four pragmas for each call on a bare connection, none of which asks the server.
