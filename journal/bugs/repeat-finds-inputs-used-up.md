# A repeat saved without what the lost call had taken

**Found by** independent tests of the packages.

**How it showed.** A function popped a key from a nested dictionary, Flask's session or JSON, or Django REST framework's data, and lost a conflict. Its repeat saved `NULL`, with success.
Other functions, such as one that called `has_perm`, were busy for no reason.

**Cause.** The packages guessed whether the inputs had changed.

**Fix.** [A function runs once](../functions-run-once.md), unless it is declared repeatable. A repeatable one for Knex now begins again under the lock if it writes another database before it awaits.

**Test.** `a_function_in_python_runs_once_and_may_use_up_its_inputs`, its twin for Node, the case `once` of `bookings.rs`, and the scripts of `repeats/`.

**Cost.** Writers take turns until they declare their functions. That entry has the figures.
