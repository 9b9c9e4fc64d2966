# `case_sensitive_like` kept statements from being run again

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** After that pragma, a lone write with `LIKE` was busy at its first conflict. It came with the rule that a statement which calls a
function of the application's is not run again.

**Cause.** The pragma defines `like` anew for the connection, without the flag of a built-in function.

**Fix.** A function with `SQLITE_FUNC_LIKE` is SQLite's own too. An application that replaces `like` clears that flag, and can't set it.

**Test.** `it_may_use_sqlites_own_like_in_either_case_but_not_the_applications`.

**Cost.** None. Such a write is still validated by pages.
