# A proxy hid that etcd had been put back

**Found by** reading.

**How it showed.** Behind `etcd grpc-proxy`, a server took etcd for running throughout, though it had been restarted on a copy. It would then create a name again that the copy lacked.

**Cause.** A connection that still answered was the proof, but it ended at the proxy.

**Fix.** At an address that is no member's own, the group's term must be the same too. No group starts without an election. A proxy that the members advertise as their own address [still passed for a member](advertised-proxy-hides-restart-of-etcd.md).

**Test.** `a_proxy_that_keeps_its_connections_hides_no_restart_of_etcd` tests the watch, and creates no name.

**Cost.** Behind a proxy or an alias, the first creation after each election lists the pack store, and waits if that is down.
