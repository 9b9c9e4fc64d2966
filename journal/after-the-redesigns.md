# Relays, the commit's way and large databases: what the whole suite and the trials found

These changes were made side by side, and each was then tried independently for about half an hour.

| found | by | now |
| --- | --- | --- |
| [An unknown outcome lost its code.](bugs/unknown-outcome-loses-its-code.md) | the check of the promises | Fixed. |
| A list of changed pages grew with the size of another's commit. | an old test | Its limit grows only with the number of commits. |
| A cautious reader took a function's lock after a change of the schema. | three old tests | Fixed. |
| The rule that a new table's ids go one at a time kept a test from building its long line. | that test | Its set-up now makes some commits first. Its assertions are unchanged. |
| Scripts cut a source off before `follow`'s farewell had arrived, and went on before a process that they had stopped stood still. | the scripts | The rig waits for both. The second had failed 1 run of 24, and then none of 152. |
| A holder of the lock got `SQLITE_BUSY` after 5 s, with a timeout of 1 s, beside a paused member of etcd and a stale majority. It saved nothing. | the check of the promises on 1407da82, once in 368 faults | **Open,** and not reproduced. The slower search for etcd's leader may have lengthened the outage. |

**One script covers less than it did.** `paused_promotion_in_upgrade_loses_commit` now also pauses a promotion when its seal shows, since under load it never reached its fault. So it usually checks one earlier pause, where it checked a series.
It should make several counted tries first, and its last loop should heed its deadline.

**Some paired figures on the loaded machine had the wrong baseline.** A build that was meant to be of aebd363 was of cf0b0b7d, since Cargo took copied files for fresh. The figures from 32 idle cores had builds of their own.

**Not tried independently:** the trials' own fixes, relays with TLS, Ceph, regions or an upgrade, and staged deltas through backups and the second region.
