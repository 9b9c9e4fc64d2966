# `transaction(fn)` returned with half of a later transaction saved

**Found by** an independent test of the packages.

**How it showed.** After `with db:`, a caught error rolled back a debit, and the credit was committed alone. A function that used `executescript` was told that only a part was saved, though all was.

**Cause.** The extension watched only the function's first transaction, and took a commit with nothing to save for a rollback.

**Fix.** It watches each later one that has written too, and hears an empty commit.

**Test.** `packages/half_a_later_transaction_is_reported_saved`, `packages/whole_function_is_reported_partly_saved`, and two cases of `outcomes.py`.

**Cost.** None.
