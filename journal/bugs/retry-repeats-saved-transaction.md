# `@pagefold.retry` ran a function again after it had committed

**Found by** outside readers of 0f4ad6b.

**How it showed.** `programs/retry_repeats_saved_transaction`: an `on_commit` hook was busy, and the order was saved twice.

**Cause.** It looked only at the error, and not at what the attempt had saved.

**Fix.** It passes the error on once the function has saved anything that we can see, or has called `note_effects()`. Three tests had their rival
commit from inside the function under test, which is this very bug. It now commits from a context of its own, and they assert the same.

**Test.** In `tests/tests/clients/package.py`: `test_a_function_that_has_committed_is_not_run_again`.

**Cost.** A function that commits and then meets a busy error now raises it.
