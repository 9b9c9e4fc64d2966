# Django's repeat saved the lost attempt's `request.user`

**Found by** an independent tester of the clients, on be8351f.

**How it showed.** A view under `@pagefold.retry` and `atomic` changed `request.user` and saved it. A rival revoked `is_staff`, the attempt lost, and the repeat gave it back, with no error.

**Cause.** Django loads the user at its first use and keeps it in the request. `retry` did not take that back.

**Fix.** If the attempt loaded the user, the repeat loads it again. The session's login is put back too, or a lost change of password would log the user out.
So are its other values if its key has changed. An independent tester of the first fix found that a lost logout had wiped a time limit, so that the repeat left the browser logged in.
Lists and dictionaries are put back in place: a third found that copies dropped the edit to a cart that had been fetched before.
A fourth found that a second lost logout was missed, since the key was empty both before and after it. A login that has no key now counts as changed.

**Tried and undone.** Another found that a repeated logout leaves the old session valid, as on be8351f. 98c29cd put the key back too. A repeat that did not change it again then saved a new right
under the old key, which is worse, and putting back the values did not cure that.

**Still open.** A user that was loaded before the function, or that other middleware has wrapped, stays as the lost attempt left it. So do the session's other values (`programs/repeat_keeps_lost_request`).
The key is never put back (`programs/repeated_logout_leaves_session_valid`). Both are expected to fail.

**What was rejected,** from reading Django and with no trial. To put back only the key at every `flush` and `cycle_key` is unsafe: the repeated `login` finds its user in the session, and keeps the old key.
To put back the values too, but not `request.user`, makes `if request.user.is_authenticated: logout(request)` leave the browser logged in. And to load an older user again would drop what it was given before the function.

**Test.** `RequestUser` in `tests/tests/clients/contrib.py`.

**Cost.** One more query in a repeat, and a copy of the session's values. The package wraps `django.contrib.auth.get_user`.
