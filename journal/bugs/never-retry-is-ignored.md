# Django's `@never_retry` was ignored on a method

**Found by** outside readers of 0f4ad6b.

**How it showed.** `programs/never_retry_is_ignored`: a class-based view charged a card twice. On an `async def` view the decorator broke the view.

**Cause.** It only set an attribute, which the middleware looked for on the function that the URL names.

**Fix.** The wrapper calls `note_effects()` itself, and is async if the view is.

**Test.** In `tests/tests/clients/middleware.py`: `test_never_retry_holds_wherever_it_is_put`. The script can no longer reach its fault:
its control needs a view to be repeated after it has committed on a bare connection, [which is now noticed](commit-for-a-request-is-repeated.md).
The test has the same views, and checks both that each runs once and that it has the lock. Someone other than its author has seen it fail without the fix, and the script
pass with its rival in another process.

**Cost.** Such views now take the lock, as the documents said.
