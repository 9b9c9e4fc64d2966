# Django stayed read-only after `reading()`

**Found by** an independent test of the fixes to the packages.

**How it showed.** With autocommit off, a write after the block failed.

**Cause.** Since [a transaction begins at its first query](django-with-autocommit-off.md), one in the block began a `readonly` transaction that nobody ended.

**Fix.** A query in the block begins none, as before.

**Test.** `packages/django_stays_read_only_after_reading`.
