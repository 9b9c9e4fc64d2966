# An older SQLAlchemy object gave a function's queries old data

**Found by** an independent test of the fixes to the packages.

**How it showed.** After `Visit(guest=older)` its relations were stale. After `merge(load=False)` its columns were, and an update was lost.

**Cause.** Such an object was let in with only its columns refreshed, and `merge` fills it after that.

**Fix.** Its relations are expired. That `merge` is refused again, as is a change to a relation that expiring would lose.

**Test.** `a_repeat_in_python_starts_from_the_same_inputs`.

**Cost.** The relations are read again.
