# A name was created twice behind a proxy that etcd advertised

**Found by** reading, as what [an earlier fix](proxy-hides-restart-of-etcd.md) had left.

**How it showed.** One server was paused for seconds, while another created `shop` and etcd was swapped for a copy from before that. The first then created `shop` again, empty.

**Cause.** At a member's own address, a connection that still answered was proof that the member had kept running. A sidecar proxy has that very address.

**Fix.** No address is trusted. After an election, the member's `/metrics` must give the same id and the same start of its process as before. A Raft index that has gone back counts as an election, since
a group that is made from a snapshot may reach the same term. That last case has no test.

To count every election as a break would make each failover that costs etcd its leader wait for the pack store. A stream that is kept open would end with the member, but etcd waits for open streams as it stops.

**Test.** `regions/name_is_created_twice_behind_proxy`.

**Cost.** A server reads a member's metrics for each new connection, and after each election. Where etcd's client port serves none, the first creation after an election lists the pack store.
