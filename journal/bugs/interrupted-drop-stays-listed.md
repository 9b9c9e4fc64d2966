# An interrupted `drop` left the name listed

**Found by** an independent test of the operator's tools.

**How it showed.** It was both live and dropped, and the next command over a pattern failed for it.

**Cause.** Only the command's second request freed the name.

**Fix.** The server does so before it answers the first.

**Test.** `erasure/interrupted_drop_stays_listed`, which failed before.
