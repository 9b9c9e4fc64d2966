# A planned promotion split a history in the backup

**Found by** an independent test of regions.

**How it showed.** After a promotion that lost nothing, `recover --from` refused a database for having two histories. Its window was shorter than the time between two backups.

**Cause.** Once a backup's head has been collected, only the list of lent heads shows that the source went on from it. A follower's copy did not have the source's list.

**Fix.** A fenced source's last batch is followed by its last 8 lent heads, up to the commit that both are known to have. A twin that lists a backup's head counts as having gone on from it.

**Test.** `regions/promotion_splits_history_in_backup`.

**Cost.** One more write of the manifest in a promotion, for each database that has been backed up since it was copied. 5645dc8 ignores the added bytes. After `--source-is-down` the recovery still asks which history to take.
