# PDO's `fetchAll()` gave only the first rows

**Found by** an independent tester.

**How it showed.** With no fault, 46 of 150 requests that had left a `fetch()` unclosed got a short list after their commit (`pdo_list_is_cut_short`). In an outage a job got 19 of 20,000 rows (`pdo_list_is_cut_short_in_outage`).

**Cause.** It takes any error after the first row for the end of the rows.

**Fix.** By [the rule](../failures-that-are-heard.md), the conflict comes before the first row, and the outage is waited out.

**Test.** `programs/pdo_list_is_cut_short`, `programs/driver_that_drops_errors_is_told`. The first cure cut other lists short, as another tester found: `programs/pdo_list_is_cut_after_row_that_needs_no_page`.

**Cost.** 58 of those 150 requests now get an exception, until they call `closeCursor()`. A thread can wait for ten minutes.
