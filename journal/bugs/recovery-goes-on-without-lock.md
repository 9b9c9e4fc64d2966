# A recovery lost its lock to the end of another, and went on without it

**Found by** a reading of the code (R18, R22).

**How it showed.** While one `recover` was paused, a second in the same cluster ended, and another cluster could then recover at once. A run whose lock had passed to another cluster went on as it woke.

**Cause.** The lock was one object for the whole cluster, and the outcome of a renewal was ignored.

**Fix.** Each run holds the lock by an object of its own. It stops when a renewal is refused, and renews after each wait before it goes on. While a cell is down there is still no lock, and the claims alone keep a database from ending up in both clusters.

**Test.** `a_paused_recovery_keeps_its_lock_when_another_ends_and_stops_once_it_has_lost_it`.

**Cost.** A killed run keeps other clusters out for its 20 s, even if the next run has ended by then.

**Read, and left as they are.** R14: the error that `look_for_fences` leaves out makes its callers presume a fence, and that in `status_of_cells` only drops a forecast from a line of `status`. K99: a command can't learn the fate of a request that a paused server holds, and names' counts already keep it from undoing a later change.
