# `transaction` returned with only the second half saved

**Found by** an independent test of the fixes to the packages.

**How it showed.** A caught error rolled the first half back, and the second committed by itself.

**Cause.** Any commit on the connection passed for the function's.

**Fix.** The extension says whether the function's own transaction was saved. A first attempt compared counts of commits and transactions, which could not tell which of two had failed:
`bookings::sqlite3` caught that.

**Test.** `in_python_a_caller_is_told_what_was_saved`.

**Cost.** The second half stays saved, since a bare connection's statements don't pass through the package.
