# A repeated view kept its change to a related user, and a deleted user's view failed

**Found by** an independent test of the packages. Our own fixes had caused both.

**How it showed.** A change to `request.user.profile.sponsor` was saved twice. A second click on "delete my account" raised `DoesNotExist`.

**Cause.** Only the request's own user was put back for a repeat, though all loaded relations were kept. Reading the user again demanded a row.

**Fix.** All that is kept is put back. A user with no row stays as loaded, and its relations are read again.

**Test.** `packages/repeat_keeps_change_to_related_user` and `packages/view_of_deleted_user_raises`.

**Cost.** A copy of each loaded relation's fields, for a repeatable view.
