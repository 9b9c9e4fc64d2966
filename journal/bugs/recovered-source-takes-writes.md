# A fenced source took writes after a recovery in place

**Found by** an independent test of backups and recovery.

**How it showed.** Both regions wrote one database, and `promote` still said that the source was fenced.

**Cause.** The ties were only in the commit store.

**Fix.** Each change of them is stored in the pack store too, and a recovery takes them on before it reserves a database. The source is then in doubt, in case the pack store has missed the fence.
Between the loss and the recovery it can still create databases under new names. A recovery from a backup alone makes a new cluster, as a drill does.

**Test.** `a_fence_outlasts_the_loss_of_the_commit_store`.

**Cost.** `follow` starts only if every cell of the source takes a put. A recovery lists one more folder for each database.
