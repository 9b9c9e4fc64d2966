# Django's `atomic()` succeeded with nothing saved

**Found by** an independent test of SQL and the drivers.

**How it showed.** Beside other writers, about 2% of confirmed orders were missing if an inner block had been rolled back.

**Cause.** `ROLLBACK TO` was busy. Django swallows that error, and rolls the outermost block back in silence.

**Fix.** The backend keeps the error, and raises it at the next statement or as the outermost block ends, unless that ends by an exception or a rollback that was asked for.

**Test.** `PlainAtomic` in `in_python_a_caller_is_told_what_was_saved`.

**Cost.** None.

A plain block in which the program has itself caught a failed save's error still rolls back in silence, as with every backend of Django's.
