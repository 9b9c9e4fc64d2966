# Django kept the id of a content type that was never saved

**Found by** an independent tester of the clients, on be8351f.

**How it showed.** An attempt made a missing content type and lost. The winner got that id for another type, and the repeat and all later requests of the process saved references to the wrong model.

**Cause.** Django caches content types for the process, and no rollback clears them.

**Fix.** Our backend clears that cache when it rolls back a transaction that has written `django_content_type`, whoever repeats it.
Until then another thread can find the type there, as on a local file. `migrate` makes all types beforehand.

**Test.** `ContentTypes` in `tests/tests/clients/contrib.py`.

**Cost.** The types are read again after such a rollback.
