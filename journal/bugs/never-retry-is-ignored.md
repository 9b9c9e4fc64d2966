# Django's `@never_retry` was ignored on a method

**How it showed.** `programs/never_retry_is_ignored`: a class-based view charged a card twice. On an `async def` view the decorator broke the view.

**Cause.** It only set an attribute, which the middleware looked for on the function that the URL names.

**Fix.** The wrapper calls `note_effects()` itself, and is async if the view is.

**Test.** In `tests/tests/clients/middleware.py`: `test_never_retry_holds_wherever_it_is_put`.

**Cost.** Such views now take the lock, as the documents said.
