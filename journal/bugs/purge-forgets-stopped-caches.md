# A purge overlooked the caches of some stopped servers

**Found by** an independent test of cells and erasure.

| how it showed | cause | fix |
| --- | --- | --- |
| A spare answered for the stopped server whose address it had taken. | A purge kept only addresses. | Each server notes which cache answers at its address, and any other there counts as silent. |
| Two disks with one host name and path shared a record. | Nothing else told them apart. | The time at which the folder was made does, where the file system keeps it. |
| After a loss of etcd, a server that had stopped before was not asked. | The record was only in etcd. | It is in the pack store too, which a purge reads once there has been a recovery. |
| `--forget-stopped-servers` failed for an hour after a crash. | A dead server stays a member. | It waits 10 s for each member's next report, and forgets those that make none. |
| A purge failed if a relative was dropped meanwhile. | Its list of names was old. | That one counts among the dropped relatives. |
| A cluster with fewer groups than the lost one did not release moved packs. | It looked only under its own groups. | It lists the folders under `guests`. A search for checkpoints now asks under each group of a cell. |

**Not chosen.** A record in every cell would have each server use every cell.

**Left.** A spare that starts in the moment between a purge's list and its calls still answers for the old disk.

**Tests.** In tests/scenarios: `spare_answers_purge_for_stopped_server`, `recovery_forgets_stopped_cache`, `dead_server_cannot_be_forgotten`,
`dropped_sibling_fails_purge` and `release_misses_packs_after_retirement`. `servers::retirements::a_smaller_cluster_releases_the_packs_that_had_been_moved`.

**Cost.** Once a server's disk has been replaced or wiped, a purge needs `--forget-stopped-servers` once. After a recovery, a purge needs every cell.
