# A silent name server kept a stopped server's process alive

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** A server that advertised a name, and whose name server did not answer, took 19 s to exit after SIGTERM. It came with the fix of
[reset-connection-loses-lock](reset-connection-loses-lock.md), and was in no release.

**Cause.** The name was resolved on one of the runtime's threads, which it waits for as it stops.

**Fix.** The name is resolved on a thread that nobody waits for.

**Test.** `a_name_is_resolved_on_no_thread_that_a_stopping_server_waits_for`.

**Cost.** None.
