# The shell's `.import` exited with 0 and saved nothing

**Found by** an independent tester.

**How it showed.** Beside a site that inserted into the same table, with no fault (`shell_import_saves_nothing`). Another tester showed the same in an outage (`shell_import_is_lost_in_outage`).

**Cause.** `.import` ignores what its `COMMIT` returns.

**Fix.** By [the rule](../failures-that-are-heard.md), it takes the lock and waits out an outage. If it has lost the lock all the same, the shell exits with 1.

**Test.** `programs/shell_import_saves_nothing`. Another tester found the first cure incomplete: `programs/shell_import_beside_search_index_saves_nothing`, `programs/shell_clone_is_lost_in_outage`.

**Cost.** Other writers wait for the import.
