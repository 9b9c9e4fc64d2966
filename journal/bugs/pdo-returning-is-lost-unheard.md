# PDO gave the id of a row that was not saved, and no later call failed

**Found by** an independent tester.

**How it showed.** The server crashed between `execute()` and `fetchAll()` (`pdo_returning_is_lost_unheard`).

**Cause.** The commit failed in the last step, whose error `fetchAll()` drops. A report was left only for a failure in a reset.

**Fix.** By [the rule](../failures-that-are-heard.md), that commit waits for the outage to end, and any failure of it stands.

**Test.** `programs/driver_that_drops_errors_is_told`, in the case `returned_row_after_freeze`.

**Cost.** It can wait for ten minutes.
