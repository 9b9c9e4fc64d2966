# The package for Node misjudged sockets, web streams and a migration's own `COMMIT`

**Found by** an independent test of the fixes to the packages.

**How it showed.** A GET on a kept socket stopped a repeat. A repeat found a web stream empty, and succeeded. `COMMIT`, `VACUUM`, `BEGIN` failed half way.

**Cause.** The socket counted as an older stream, web streams were not watched, and the `COMMIT` was taken for a failure.

**Fix.** HTTP's sockets are passed over. A repeat is busy as it comes to a web stream that a lost call has read. Writes are let through after the program's own `COMMIT`.

**Test.** `in_node_a_caller_is_told_what_was_saved`.

**Cost.** None.
