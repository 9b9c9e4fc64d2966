# `recover --from` brought back live what a later region had dropped

**Found by** an independent test of regions.

**How it showed.** After a forced promotion that lost a commit, or with a backup that 5645dc8 had carried through a promotion, a database that the new region had dropped came back live, and the command succeeded. Just after a promotion it also said that a whole copy lacked commits.

**Cause.** A drop is no write, so the longer history was taken to include the dropped one. Among twins, any that was live stood for the database. And the cluster's copy was judged by its checkpoint, without its log.

**Fix.** A history that has missed a drop does not include the dropped one, so the operator chooses. So they do if only a history that its source left behind remains. A live twin gives way to a later copy that was dropped after the first was last seen. A database that seems to be behind its backup is folded before they are compared.

An independent tester found a case that this missed: twins with the same last write, of which the dropped one had been through a recovery. The same rule now picks between those (`recovered_region_revives_dropped_database`).

**Test.** `recovery_revives_database_dropped_in_new_region`, `old_backup_revives_dropped_database` and `recovery_says_promoted_copy_lacks_commits`, in `tests/scenarios/regions`.

**Cost.** Those cases need `--history`. A dry run folds nothing, and so may still say that a copy lacks commits.
