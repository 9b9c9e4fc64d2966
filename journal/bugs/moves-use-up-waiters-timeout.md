# A writer that waited through many moves got an I/O error

**Found by** an independent test of moves, which saw it once and left no script.

**How it showed.** With `PAGEFOLD_TIMEOUT=4`, a `BEGIN IMMEDIATE` that waited for the lock got `SQLITE_IOERR_LOCK` after 37 moves, well within its busy timeout. Two loads of writers that
took turns had shown nothing in 160 moves of each database, since none waited for long enough.

**Cause.** The moments that the moves cost were added up against `PAGEFOLD_TIMEOUT`, as if they were one outage.

**Fix.** That time starts afresh once a request has stood for 0.1 s in the line of an owner that answers probes.

**Test.** `failover/moves_use_up_waiters_timeout`.

**Cost.** Under repeated outages a writer can wait longer in all. Its busy timeout still bounds the time in lines.
