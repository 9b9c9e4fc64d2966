# Django's repeat saved the lost attempt's `request.user`

**Found by** an independent tester of the clients, on be8351f.

**How it showed.** A view under `@pagefold.retry` and `atomic` changed `request.user` and saved it. A rival revoked `is_staff`, the attempt lost, and the repeat gave it back, with no error.

**Cause.** Django loads the user at its first use and keeps it in the request. `retry` did not take that back.

**Fix.** If the attempt loaded the user, the repeat loads it again. The session's login is put back too, or a lost change of password would log the user out.
A user that other middleware has wrapped in a second lazy object stays, as do the session's other values.

**Test.** `RequestUser` in `tests/tests/clients/contrib.py`.

**Cost.** One more query in a repeat. The package wraps `django.contrib.auth.get_user`.
