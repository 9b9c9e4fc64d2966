# A forced promotion lost a database whose copy was being replaced

**Found by** an independent test of the operator's commands.

**How it showed.** `follow` was killed between dropping the old copy and naming the new one. The name then gave an empty database.

**Cause.** A promotion abandoned every copy without a name.

**Fix.** It names each that has been adopted and whose name is free.

**Test.** `a_promotion_names_a_copy_for_which_the_old_one_has_made_way`.

**Cost.** Two more inventories in a promotion.
