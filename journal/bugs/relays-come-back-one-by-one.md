# After a restart, relays came back one by one

**Found by** a run on a cell of real machines, on 67125d3.

**How it showed.** After each restart of all servers the busiest database began with a backlog. In one run its roster changed 23 times in the first 42 s.

**Cause.** There were three:

- The owner read the roster only once the database filled a quarter of its machine.
- It gave the relays of that roster 3 s to attach, as after a failover, though their caches were cold. Then it dropped them, and avoided them.
- A relay that was appointed again for want of another kept its old clock, and so was dropped at the next review.

**Fix.** A database reads its roster at 100 requests a second, and invites all of it at once. If no relay has come by itself, each gets the minute of a new one. A dropped relay's clock is forgotten.

**Test.** `node::tests::rosters::after_a_restart_of_all_servers_the_same_relays_come_back_together`, in the server.

**Cost.** One read of etcd for each takeover of such a database. One that stopped with relays, and returns with less load, keeps them for five minutes.
