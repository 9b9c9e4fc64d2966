# A bare mount point passed for an empty store

**Found by** an independent tester who recorded clients' requests while folders were unmounted.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A commit store was put back to a drop that had been undone. With the packs not yet mounted, the server deleted that held database. | `presence` and `drop_unopened` listed without the mark. | They need it. Only a repair asks for the `apparent_presence`. | `erasure/late_mount_purges_undropped_database` |
| A fenced source, put back from before its pairing, took commits. | One empty listing counted as "no ties" for good. | It needs the mark, and no database is served until some cell has been asked. | `regions/late_mount_makes_source_forget_fence` |
| `backup` succeeded without some packs. | It checked nothing of its place. | Each request needs `backup/README` before and after it. | `backups/remount_in_backup_loses_packs` |
| So did `retire-cell`. | It checked the marks only around the whole step. | It checks both after the listings, and after each object. | `cells/remount_in_retirement_loses_packs` |
| Reads called sound data damaged. | A missing pack was judged by the last look at the mark. | It is looked at again. | `servers/unmounted_store_is_called_damaged` |

**Cost.** Two small reads for each request to a backup in a folder, and for each object that a retirement copies between folders. A database that can't be opened is not dropped while its pack store lacks the mark.
A mount that goes and returns within one request is still unseen.

An independent tester found that the wait for the ties stopped creation in an outage (`servers/restart_in_outage_stops_creation`). So a database that has no commit yet does not wait, even in a copy from before a pairing.
