# A thread could panic as a server ended

**How it showed.** About one SIGTERM in 25, with TLS and clients that kept connecting, logged "A Tokio 1.x context was found, but it is being shutdown". The exit status was 0, and nothing was lost.

**Found by** an independent check of the promises, on bd96986. bcdbedd has it too.

**Cause.** The threads that read sockets were told to stop, but nobody waited for them. Their tasks use the timers of the shared runtime, which ended meanwhile.

**Fix.** `Server::shutdown` waits until they have stopped, for up to 5 s.

**Test.** `a_server_that_stops_waits_for_a_busy_reactor_but_not_for_ever`.

**Cost.** A server with a stuck thread ends 5 s later. If that thread wakes just then, it can still panic.
