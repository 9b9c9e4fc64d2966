# Faults that do not yet stay where they are, or end by themselves

The aim was that a fault or a move costs a writer only time, that no writer starves, and that a hung store holds up only those who need it. This is what is still open of that in the
server and its client, and what was tried. None of it is known to lose data.

| what is open | what was tried |
| --- | --- |
| Writers of pages lose about one attempt in twenty beside many of rows. | A floor under their limit, having commits of rows wait for them, and quicker forgetting. [Only the last helped](bugs/page-writers-starve.md): it ended their timeouts. |
| After an owner's crash, an open transaction with loose ids is busy, and a large one can be. | Both now [outlast a move](bugs/move-fails-open-insert.md). For a crash, each allocation and each lock would have to be stored before it is granted. That was not tried. |
| After a token with other rights, the next open waits out an outage. | [Fixed for a renewal](bugs/new-token-makes-open-wait.md). Otherwise only a server can say whether the connection may write. |
| A supervisor does not notice one stuck task, other than the chores. | [The chores are now watched](bugs/stuck-chores-go-unnoticed.md). Nothing tells any other task from one that waits for a store which is down. |
| A later write of the log waits while the same store fails an earlier one. | [What is durable in the same write](bugs/one-database-delays-anothers-answers.md) no longer waits. To settle writes out of order was not tried. |
| Two databases that are stuck make a failover of a third in their group count as stuck. | [One no longer does](bugs/one-stuck-database-fails-anothers-failover.md). A refusal does not say whose trouble it is. |
| A client that can't reach a live owner only gets errors. | Not tried. It needs one server to relay for another. |
| `gc` can time out while its database is moved constantly. | Only read. Collection waits 15 s after each takeover for readers to pin again, and must. So it can't run while moves come faster. |
| A lone `VACUUM` was once busy with no fault. | It did not repeat in 717 runs: alone, and beside three writers with `BEGIN`, `IMMEDIATE`, `EXCLUSIVE` and `RETURNING`, on 0.2 and 8 MB. |
| A gateway does not start while Ceph is full. | Only the supervisor's part was read. Which of the gateway's writes waits was not traced. |
| A damaged page in etcd reaches a second member. | No time, beyond the attempt that an earlier entry records. |

## What the scripts showed

Most of these had been read in the code or seen once. Each now has a script with a control, and each control passed. No cure was tried unless the table says so.

| script | what it showed | why it stays |
| --- | --- | --- |
| `failover/crash_ends_table_lock`, `crash_fails_open_insert` | The large transaction lost, and so did 3 of 3 inserts. | See above. |
| `load/slow_store_fails_open_transaction` | Busy, with 3.5 s for each request to the pack store. One stall of 8 s did no harm, with the default validation. | Without a limit, the look-up would hold up commits that need no pack. |
| `failover/moves_after_crash_stall_writers` | One write waited through 12 moves. With no crash it took one. | To hand on what is left of the 3 s would shorten a holder's time to find its owner. |
| `failover/gc_waits_during_moves` | It still waited after 27 moves in 61 s. With none it took 16 s. | See above. |
| `replicas/failure_in_retirement_stops_group` | The group stayed down. With an empty store the window was 0.2 s, and the first script missed it. So the successor now starts late. | The rule for rejoining is argued for three voters. |
| `replicas/leader_that_commits_nothing_stays` | With packets of over 1,400 bytes dropped, a commit failed after 71 s. With all dropped it took 0.8 s. | [Fixed since](slow-parts.md#a-leader-that-commits-nothing). |
| `replicas/unreachable_owner_gives_only_errors` | No read in 30 s. | It needs a relay. |
| `cluster/hung_member_is_never_replaced`, `damage_in_upgrade_is_never_replaced` | Not replaced in 7 and 2 minutes. A plain crash was, within 20 s. Both use a wrapper round etcd, as we know no such damage. | Neither a hang nor a new release's refusal [proves damage](erasure.md). |
| `load/stuck_task_goes_unnoticed` | With one worker held, a database took no commit for 61 s, and `status` succeeded. | See above. |
| `load/tenant_slows_its_neighbour` | The median commit went from 6 to 69 ms. | [Fixed since](overload.md#a-tenants-bytes-in-the-log). |
| `load/own_flood_of_opens_shuts_tenant_out` | 14 s for an open, after 2,000 creations whose clients were dead. Another tenant did not wait. | A creation can't be cancelled at any point. A line of their own would help. |
| `operator/missing_names_delay_other_group` | 7.7 s against 0.3. Three tries showed nothing, since a token for `*`, or none, waits in no line. | To change lines for the catalog and back would put each creation at the end twice. |
| `operator/damaged_pack_ends_old_connection` | The open connection failed, and a new one read the same version. | The client would have to compare earlier commits too. |
| `server/drop_forever_gets_slower` | 31 reads of etcd at first, and 66 after 35 drops. | The second look finishes an erasure that was interrupted. |
| `operator/purge_waits_behind_exclusive` | It still waited after 120 s, and had printed nothing. | Its commits need the lock. By the code it gives up after four minutes. |
| `operator/old_servers_retire_one_cell_twice` | Both succeed, and on 5645dc8 even one after the other. | The fault is in the released server. |
| `replicas/gap_before_old_record_is_not_mended` | "The log lacks version 3", after `recover`. | Without a link, the record [may be of another history](kept-stores.md). |
| `cluster/reads_stall_after_ceph_is_founded_anew` | In 45 s, 5 reads took a second. None did before, or after a restart. | Shutting librados down can wait for a silent monitor. |

The exit that avoids a crash in librados now has `servers/exit_destroys_rados_under_its_threads`, which failed with that exit taken out. An outdated supervisor's removal of a new monitor
[had been fixed](bugs/half-made-changes-of-monitors.md), with tests.
