# Django's repeat kept what the lost attempt had refreshed, and its parents (partly open)

**Found by** independent testers of the clients, on d0f86c7, after [the earlier fixes](repeat-keeps-lost-id.md).

**How it showed.** A function under `retry` took the last item with `update`, called `refresh_from_db` and lost. Its repeat saw a stock of 0. With a constant `F()` it raised `TypeError`.
A new parent that was given as `…_ptr` was saved twice. An older object kept a parent that the lost attempt had made.

**Cause.** We could not tell a value that the object came with from one that the attempt had assigned. And Django forgets a `…_ptr` parent as it saves the child.

**Fix.** The `…_ptr` parent is put back with the keys, if it was linked before the attempt. The rest is open.
At first one that the attempt had linked was put back too. An independent tester found that a repeat which took another branch then raised `KeyError`.

**What was tried, and failed.** We ran 580 short functions with two lost attempts, and compared the rows with those of a run that lost none.

- To put back every field as it was when the attempt began mended 108, but broke 52 that had been right. A `ModelForm` fills its object in only once, so the repeat saved the old values, with no error.
  And a JSON value is changed in place, before we hear of it, so a change that a refresh had thrown away came back.
- To put back only the assigned links mended 17, but turned 69 errors into wrong rows, and broke 5. With `if not order.billed: order.invoice = Invoice.objects.create(); order.billed = True`
  the repeat skips the branch, and saves a billed order with no invoice. Now its `save()` raises.
- 2349165b heard of assignments through `Model.__setattr__`. It put back refreshed values if the attempt had assigned to no field, and read a field again if the attempt had assigned any expression to it.
  An independent tester of that fix found that it lost commits in silence, which is worse, so **it was undone**. A refresh changes more than fields: a model's snapshot of what is saved,
  or a `cached_property` that has refreshed once, stayed. So the repeat saved the stale values over a committed row. And an older `F()` that was set aside and assigned again was dropped.
- The same tester found an older bug: a refresh drops cached relatives and prefetched rows, so an edit that was made to one before the function is not saved by the repeat.
  To put them back mended that for `order.customer`, but fails in the same way: if the refresh is in a `cached_property`, the repeat saves the stale relative over a committed row.

**Still open.** An older object keeps a parent that the lost attempt has made and assigned (`programs/repeat_keeps_lost_parent`). Refreshed values stay, and an older `F()` that the attempt has assigned
comes back (`programs/refresh_outlasts_lost_attempt`). An edit to a relative is dropped (`programs/refresh_drops_relatives_edit`). All are expected to fail.

**Test.** In `tests/tests/clients/objects.py`: `test_the_new_parent_of_an_inheriting_model_is_saved_once` and `test_but_not_one_that_only_the_lost_attempt_has_given`. Three more fail with 2349165b: `test_a_repeat_does_not_take_a_stale_value_for_an_edit`,
`test_nor_save_one_if_only_the_lost_attempt_has_refreshed` and `test_an_expression_that_is_set_aside_and_assigned_again_is_saved`.

**Cost.** None.
