# A file of current pages outlasted a purge

**Found by** an independent tester: `operator/restarted_server_keeps_erased_pages` and `operator/step_back_leaves_current_pages`.

**How it showed.** A server that had missed a purge kept the erased rows as plain pages for five minutes after each start. One that went back to the earlier release kept them for good.

**Cause.** The file had a name, so that it would outlast a restart.

**Fix.** [It has none](../working-copies.md), and what 0.2.0 has left is deleted.

**Test.** `erasure/restart_leaves_no_current_pages`, with 0.2.0's server first. It fails if that is both servers.

**Cost.** A restarted server fills its files again.
