# After a new token, an open waited out an outage

**Found by** an independent test of failover, on 5645dc8.

**How it showed.** The server was paused, and the token's file renewed. An open of a database that the process had used waited for all of `PAGEFOLD_TIMEOUT`.

**Cause.** A new token made the process forget all names, since it might allow more or less.

**Fix.** It keeps them if the new token claims the same access to the same databases. The servers check each token as before. After a token with other rights, an open still asks, since it
must learn whether the connection may write.

**Test.** `failover/new_token_makes_open_wait`.

**Cost.** If the renewed token is no good, the first statement says so, and not the open.
