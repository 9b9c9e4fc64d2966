# A timer's signals defeated the timeouts

**Found by** outside readers of 0f4ad6b.

**How it showed.** With a signal every 20 ms, a commit to an owner that had stopped reading never ended (`client/timer_signal_hangs_commit`). Nor did
a TLS handshake with a silent server.

**Cause.** An interrupted write was not counted as a stall, and rustls repeats an interrupted read by itself.

**Fix.** Both go by the time that has passed.

**Test.** `a_timers_signals_defeat_no_timeout`.

**Cost.** None.
