# `transaction` returned with only the second half saved

**Found by** an independent test of the fixes to the packages.

**How it showed.** A caught error rolled the first half back, and the second committed by itself.

**Cause.** Any commit on the connection passed for the function's.

**Fix.** It compares the commits with the transactions that have ended, and raises an error if they differ.

**Test.** `in_python_a_caller_is_told_what_was_saved`.

**Cost.** A function that commits by itself and then reads gets that error too. The second half stays saved, since a bare connection's statements don't pass through the package.
