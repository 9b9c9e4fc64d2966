# `status` can say that a sound group's replicas differ

**How it showed.** `server/status_says_replicas_differ`: of many first calls of `status` at once, a few failed with "its replicas
differ on which keys there are", though each group had one member. Later calls succeed.

**Cause.** From reading: `Checksummed::confirmed` takes keys that change between two reads for a dispute, and gives up unless two
further answers agree.

**Fix.** Still open, and none was tried.

**Test.** That script, which is expected to fail.

**Cost.** None.
