# Django's repeat kept what the lost attempt had refreshed, and its parents

**Found by** independent testers of the clients, on d0f86c7, after [the earlier fixes](repeat-keeps-lost-id.md).

**How it showed.** A function under `retry` took the last item with `update`, called `refresh_from_db` and lost. Its repeat saw a stock of 0. With a constant `F()` it raised `TypeError`.
A new parent that was given as `…_ptr` was saved twice. An older object kept a parent that the lost attempt had made.

**Cause.** We could not tell a value that the object came with from one that the attempt had assigned. And Django forgets a `…_ptr` parent as it saves the child.

**Fix.** The package now hears of assignments to fields. If the attempt has made none to an object, the immutable values that a refresh has replaced in a transaction are put back.
A refresh outside a transaction stays, since it has read what is committed. A saved object's field is read again if the attempt has assigned an expression to it, whenever that was made.
The `…_ptr` parent is put back with the keys.

**What was tried, and failed.** We ran 580 short functions with two lost attempts, and compared the rows with those of a run that lost none.

- To put back every field as it was when the attempt began mended 108, but broke 52 that had been right. A `ModelForm` fills its object in only once, so the repeat saved the old values, with no error.
  And a JSON value is changed in place, before we hear of it, so a change that a refresh had thrown away came back.
- To put back only the assigned links mended 17, but turned 69 errors into wrong rows, and broke 5. With `if not order.billed: order.invoice = Invoice.objects.create(); order.billed = True`
  the repeat skips the branch, and saves a billed order with no invoice. Now its `save()` raises.

**Still open.** An older object keeps a parent that the lost attempt has made and assigned (`programs/repeat_keeps_lost_parent`). Refreshed values stay in mutable fields, and in an object
that the attempt has assigned to (`programs/refresh_outlasts_lost_attempt`). Both are expected to fail.

**Test.** In `tests/tests/clients/objects.py`: `test_a_repeat_does_not_see_what_the_lost_attempt_has_refreshed`, `test_even_if_that_was_made_before_the_function` and `test_the_new_parent_of_an_inheriting_model_is_saved_once`.

**Cost.** From the first `retry`, Django's `Model` has a `__setattr__` in Python. To make an object of ten fields took 5 µs, where it had taken 2.3.
