# SQLAlchemy's older objects were refused in the wrong places

**Found by** an independent test of the packages.

**How it showed.** A repeat of `bulk_save_objects` overwrote the winner's row. Yet `Booking(guest=user)` was an error, though the user was unchanged.

**Cause.** The package refused whatever joined the session. The bulk methods add nothing to it, and a cascade adds what is only referred to.

**Fix.** `bulk_save_objects` is checked, and mappings lose the ids that a lost call gave them. An object that a cascade brings in is refused only if it is changed or deleted.
It is read again as it joins, since the session would answer the function's queries with its old values.

**Test.** `a_repeat_in_python_starts_from_the_same_inputs`.

**Cost.** One query for each older object that is referred to.
