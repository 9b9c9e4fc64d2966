# A stopping server kept all writers from the lock while it waited for one database's

**Found by** an independent test of failover, on 5645dc8.

**How it showed.** After SIGTERM, a transaction in one database kept its lock. The only writer of another was told after 3 s that its database did not serve.

**Cause.** All databases leave together, with their lease. So all granted no lock while any had a holder.

**Fix.** A database that has no holder, and has turned a writer away while it waits for another, leaves by itself. The rest still go with the lease, so thousands of idle ones cost no writes.

**Test.** `failover/stopping_server_stalls_other_database`.

**Cost.** One write for each such database.
