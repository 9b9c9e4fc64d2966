# Nothing could be created while the voters' supervisors were paused

**Found by** an independent tester of [the change that gave a slow store less work](../a-slow-store-gets-less.md), which brought it in. No release had it.

**How it showed.** With eight servers and no TLS, each `create` failed with "others keep changing the database" while the supervisor of `cluster up` was paused, though etcd and all servers ran.

**Cause.** Each creation needs the vigil's word. The vigil turned from a funnel to its member only if the funnel declined or hung up, and a paused one does neither.

**Fix.** A new connection goes to the member whenever the funnel gives no good answer in 1.5 s.

**Test.** `load/paused_supervisor_stops_creation`.

**Cost.** A server's first creation in such a pause still waits about 13 s for the old connections, and the vigil then counts a break, which is the safe side. A connection that has gone to the member stays there until it ends,
so that server reads a page of metrics after each election, as in 0.2.0.
