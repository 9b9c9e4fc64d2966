# An upgrade forgot that a group had been founded anew

**Found by** an independent test of replicas.

**How it showed.** At the first start of this release, two disks from before a `recover` of 5645dc8 were back. The old group ran, and `status` said to empty the current disk.

**Cause.** The note that 5645dc8 keeps of the generation was no longer read.

**Fix.** Until a machine has noted its group, a disk of another generation than that note's is a stray.

**Test.** `replicas/upgrade_forgets_refounding`.

**Cost.** None.
