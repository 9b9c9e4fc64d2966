# A retired checkpoint passed for one that was missing

**Found by** an independent test of the operator's commands.

**How it showed.** `recover --from --verify` succeeded with the state from before an earlier recovery.

**Cause.** Any checkpoint under the first id would do.

**Fix.** A database that has only checkpoints which another continued comes back only with `--history`. One that was retired as diverged still passes.

**Test.** `a_checkpoint_from_before_a_recovery_does_not_pass_for_one_that_is_missing`.

**Cost.** None.
