# A storm of TLS handshakes never ended

**Found by** outside readers of 0f4ad6b.

**How it showed.** `load/tls_reconnect_storm_never_ends`: after a pause of 8 s, a small server spent all its time on handshakes that had been given
up.

**Cause.** Every thread dialled for itself, gave up after 1 s, and started again at the back of the server's line. A new process also gave up
altogether after 2 s, and blamed `PAGEFOLD_CA`.

**Fix.** A process dials a server once for all its threads (`client/net/dial.rs`). A caller still turns elsewhere after 1 s, but the handshake is kept
for 8 s, and the next try goes on with it. A slow handshake is reported as that, and gets the whole `PAGEFOLD_TIMEOUT`. A server signs nothing for a
client that has hung up.

**Test.** `a_process_makes_one_handshake_for_all_its_threads_and_waits_for_a_slow_one`.

**Cost.** A new process whose only server is frozen waits for `PAGEFOLD_TIMEOUT` under TLS, and no longer for 2 s.
