# A server's pause of 10 s failed a new process's first open

**Found by** an independent test of TLS, which left no script.

**How it showed.** A server was stopped for 13 s while a new process shook hands with it. The open failed after 10 s, whatever `PAGEFOLD_TIMEOUT` was. The first guess was a pause of the client, and that did no harm.

**Cause.** A handshake is begun again after 8 s, and a greeting after 5. That counted as a failure to connect, after which a process that has never reached a server has only 2 s more, since its URL is
probably wrong. The next connection was accepted and slow again, but did not give the time back.

**Fix.** A dial that is only slow restores the deadline, with or without TLS.

**Test.** `servers/pause_in_handshake_fails_open`.

**Cost.** A URL that leads to a listener which never speaks fails after `PAGEFOLD_TIMEOUT`, and no longer after 7 to 10 s. So may a name that a slow resolver does not find. A refused connection still fails in 2 s.
