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
| Behind some broken links etcd keeps a leader that commits nothing. A client that can't reach a live owner only gets errors. | Not tried. The second needs one server to relay for another. |
| `gc` can time out while its database is moved constantly. | Only read. Collection waits 15 s after each takeover for readers to pin again, and must. So it can't run while moves come faster. |
| After Ceph is founded anew, reads are slow until the server is restarted. | No time. |
| A lone `VACUUM` was once busy with no fault. | It did not repeat in 717 runs: alone, and beside three writers with `BEGIN`, `IMMEDIATE`, `EXCLUSIVE` and `RETURNING`, on 0.2 and 8 MB. |
| A gateway does not start while Ceph is full. | Only the supervisor's part was read. Which of the gateway's writes waits was not traced. |
| A damaged page in etcd reaches a second member. | No time, beyond the attempt that an earlier entry records. |
| A node that hangs on a damaged disk is never replaced. One failure while a voter is retired stops its group. An outdated supervisor may remove a new monitor. | No time. |
| A gap in a log is not mended if a server of version 4 wrote what follows. The exit that avoids a crash in librados has no test. | No time. |
