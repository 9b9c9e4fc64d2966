# A script whose outcome was unknown was called "not run"

**Found by** an independent tester of the gateway.

**How it showed.** Python's `executescript` raised "this was not run" for an `UPDATE` that was saved (`gateway/saved_script_is_called_not_run`).

**Cause.** That client ends each pipeline with `get_autocommit`, and raises its error first. A stream that had ended refused that question too.

**Fix.** A stream answers it in every state.

**Test.** The way `as_python_script` in `gateway/repeats_only_whole_transactions`.

**Cost.** None.
