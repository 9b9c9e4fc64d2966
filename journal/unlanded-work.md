# What was kept of the work after 5645dc8

About a hundred commits after 5645dc8 never reached the main line, since three tests failed on a full disk. They survived as one change of 384 files, with no history.
Commit ids that other entries give for that work therefore lead nowhere.

Taking the speed work out of the whole would have left its traces in the commit path. So we began from 5645dc8, and took the fixes hunk by hunk, with their tests.

| kept | entry |
| --- | --- |
| A witness notices that etcd was swapped. A store in a new place waits for the operator. | [cold-starts.md](cold-starts.md), [copies-of-a-cluster.md](copies-of-a-cluster.md) |
| A standby lists the checkpoints, and catches up when a layer is gone. | [failover-under-load.md](failover-under-load.md) |
| Old suspicions are dropped, and a power cut leaves servers their databases. The shorter election timeout was not taken. | [cold-after-election.md](cold-after-election.md) |
| A fenced source refuses later times. A feed waits out an outage at its start. The fault check covers the newer features. | [checking-features.md](checking-features.md) |
| A cancelled retirement deletes its copies. An erasure sees a lost database. `recover --only` brings a fork's entry. | [layers-checked.md](layers-checked.md), [true-success.md](true-success.md), [fork-past.md](fork-past.md) |
| An insert that gives its id has its sequence checked. | [commit-check.md](commit-check.md) |
| Three false errors of the extension. | [a check](bugs/integrity-check-gives-busy-as-row.md), [`temp`](bugs/temp-ends-rows.md), [a migration](bugs/write-beside-migration-gives-schema-error.md) |
| Once a write to the log has failed, no more are sent beside it. Before, each that followed a failed one failed too, without end. | |
| Django checks foreign keys after a table was dropped past its cursors. | |

Left out were all changes to the scheduler, prefetching, layers and etcd's compaction. So were four cures of false errors that rested on new ways to move a snapshot, or to tell SQLite of another length
in the middle of a transaction: for page writers that starve, a batch job beside a cursor, `page_count` under the lock, and a cursor's loop under the lock. An independent check had found five faults in those ways,
two of which made corrupt copies, and the worst bugs of 5645dc8 were of the same kind. Those cures can be tried again on the stricter rule for moves.
