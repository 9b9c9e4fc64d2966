# Programs of 23cab19 met checkpoints that they could not read

**Found by** an independent test of the operator's tools.

**How it showed.** Its `backup` deleted a sound checkpoint with its history. Its `recover` brought a database back at an earlier state for good. And in a half-upgraded cluster, `recover --from` stored a database that its servers could not open.

**Cause.** That release takes a checkpoint that it can't decode for damaged, and nothing kept it away from one.

**Fix.** A server refuses every step of that release's `recover` that changes anything, once the cluster has left version 4 behind. It refuses to adopt layers of the new kinds until then.

A backup has the object `checkpoints/+000000000000001/fence`. 23cab19 reads that folder as an id, finds a fence, and refuses the place. 5645dc8 and later read no id that starts with a sign. A fence under a true id would have shut out 5645dc8 too, and a refusal by the server would not have stopped an old command that talks to an old cluster.

**Test.** `old_backup_deletes_new_history`, `old_recover_discards_folded_commits` and `recovery_in_upgrade_stores_new_format`, in `tests/scenarios/backups`.

**Cost.** The old `backup` gives a misleading reason, that the place is a cluster's pack store. A backup that only 5645dc8 has written to has no such object.
