# A commit with an unknown outcome was saved after the application had looked for it

**Found by** an independent test that recorded clients' requests, on 5645dc8.

**How it showed.** After `SQLITE_IOERR_FSYNC` an application looked for its rows, as the manual says, found none, and booked again. The first commit was still in line behind a lock,
or in a forwarder's buffer, and was saved too. With `staleness=`, the look missed a commit that had been saved.

**Cause.** Only a question that reaches the owner bars a commit's id. When the client gave up asking, it forgot the id. The server kept a dead link, and its place in line, for over ten minutes.

**Fix.** The process remembers the attempt, and asks again before its next snapshot of that database, on any connection. That snapshot is the newest. A server gives up a link after 30 s without
an acknowledgement, which is half the time for which a client asks by default.

**What that left open.** Another process knows nothing of the attempt. Its look can still come first if a forwarder holds the commit, or if `PAGEFOLD_TIMEOUT` is under 10 s. Refusing commits that arrive
after a silence was weighed, and would refuse those of every idle client. A time limit in the commit, by the owner's clock, [came next](unknown-commit-is-not-final.md).

**Test.** `what_a_process_finds_after_a_commit_with_an_unknown_outcome_is_final`.

**Cost.** An uncontended mutex for each snapshot, one round trip after such an error, and a probe by the kernel every 10 s on an idle link.
