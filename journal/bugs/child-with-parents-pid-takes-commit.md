# A child with its parent's process id took a sibling's commit for its own

**Found by** an independent test of failover, on 5645dc8.

**How it showed.** Process 1 of a container forked jobs into PID namespaces of their own. A job whose commit was lost in a crash was told that it had been saved.

**Cause.** A fork was noticed only by a new process id. So both jobs kept the parent's base and counter for commit ids, and made the same id.

**Fix.** The word that the kernel wipes in each child now also holds a count of ancestors, which the child raises. That covers a grandchild that gets a dead ancestor's id too. The pool of links asked the kernel directly, and now uses the same number.

**Test.** `a_child_to_which_the_kernel_gives_its_parents_id_still_has_its_own`.

**Cost.** None.
