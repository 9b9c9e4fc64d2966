# A promotion splits the history of a dropped database

**Found by** an independent test of the fixes to regions.

**How it shows.** A database is dropped during a planned promotion, and is brought back after it. Once the backup's head has been collected, `recover` refuses it for having two histories.

**Cause.** [The source's lent heads](promotion-splits-history-in-backup.md) travel only in a live database's last batch. `drop_whole` leaves a dropped copy as it is if that has the original's head.

**Not fixed,** and not tried. A dropped copy has no owner to take the heads, so it would need a new request or a new copy. Nothing is lost, and `--history last` recovers it.

**Test.** `regions/promotion_splits_history_of_dropped`, which is expected to fail.
