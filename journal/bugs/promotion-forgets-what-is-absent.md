# A promotion or a partial recovery forgot what it had not copied

**Found by** an independent test of the operator's tools.

| how it showed | cause | fix | test in `regions/` |
| --- | --- | --- | --- |
| Beside a server of 5645dc8, a paused `promote` said "with every commit", and lacked one. | The fence was not sealed, and had been lifted. | Until the upgrade is complete every fence counts as sealed. If an old server lifts one, `promote` fails and says so, which has no test. | `paused_promotion_in_upgrade_loses_commit` |
| A name that the source had yet to recover was created empty in the new region. | Only databases were copied. | The follower keeps the source's lost names: as `follow` starts, every minute, and in a promotion. | `promotion_frees_lost_name` |
| So were the backup's other names after `recover --only`. | They were left out before names were kept. | A cluster that has no database keeps them too. | `recovery_of_one_frees_other_names` |
| A deleted database was recovered as live. | `follow` first copied tombstones after a minute. | It does so as it starts. | `forced_promotion_revives_erased_database` |
| An idle database was recovered only up to the old region's last backup. | Only checkpoints of the same id could extend that time. | So can a twin's with the same head. | `recovery_forgets_idle_time_in_new_region` |
| A repeated `recover` failed for such a database. | It had come back with its twin's first id. | A successor that has all of it counts as present. | `repeated_recovery_fails_after_promotion` |

`promotion_splits_history_in_backup` is open for lack of time. Its cure is to send a follower the heads that its source has lent, which changes the form of a batch.

**Cost.** In an upgrade, only `--forget-follower` lifts a fence. Whoever takes one database into a new cluster for good must `drop --forever` the backup's other names there, or its `backup` fails.
