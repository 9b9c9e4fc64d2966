# Servers that hang

**The problem.** An outside check kept every worker thread of every server busy for hours with a few requests. The
supervisor called them healthy, since its whole check was that a server had once printed its address. That request is
now bounded, but any deadlock or endless loop would do the same.

A restart is safe, but it empties the caches and moves every database. So it must not happen to a server that is only overloaded,
cut off, or waiting for etcd: that would turn one fault into a cluster of cold servers.

| option | why not |
| --- | --- |
| run a transaction | fails whenever etcd is down or the server sheds load, and the supervisor has no token |
| `/healthz` | is optional, and is served by the shared runtime alone, while requests are read by other threads, the reactors |
| connect to the clients' port | tries only the least busy reactor, and so misses one that is stuck |
| watch the leases | they also lapse when the server is cut off |
| **connect to the clients' port, and have every reactor take a turn** | chosen |

These were weighed on paper. The second half goes over a Unix socket whose name the supervisor makes up, so it needs no token and no
change to the protocol. The server answers from its shared runtime, after each reactor has run an empty task and it has taken the locks by which a request finds its
database. An overloaded reactor still comes round to that task, since it takes only a few requests from each connection at a time.

Only silence counts. A connection that cannot be made says that a firewall is in the way, and `status` reports it without a restart. A
server that was stopped by a signal is left alone, as whoever stopped it means to resume it; the fault check does, to see what an owner does when it wakes.
It takes two silences of 10 s in a row, each timed afresh, so a supervisor that was itself paused blames nobody.

The tests in `tests/tests/servers/supervision.rs` hold single threads still with `ptrace`, so they do not depend on any bug.

**Not found:** one stuck worker among several, or a task that waits for ever without blocking its thread.
