# Under `@login_required`, a `@concurrent` view had its user from before the transaction

**Found by** an independent test of the packages.

**How it showed.** A write that was based on a field of `request.user` lost another's update.

**Cause.** The user was read again only if nobody had read it, so as to keep what a middleware had set on it.

**Fix.** It is always read again, with its loaded relations, and for Django REST framework's request too. A value that the program has set on the user stays unless the row's has changed.

**Test.** `packages/login_required_view_has_stale_user`, and a case of `inputs.py`.

**Cost.** A query for the user, and one for each relation that was loaded before the view.
