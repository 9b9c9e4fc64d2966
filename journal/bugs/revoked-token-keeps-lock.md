# A revoked token kept its connections, and with them a lock

**Found by** outside readers of 0f4ad6b.

**How it showed.** `security/revoked_token_keeps_lock`: a revoked holder kept the exclusive lock by flooding the server with requests that were
refused. `security/revoked_or_read_token_shuts_out_writers`: its unfinished frames kept the tenant's memory. For the read token in that script, see
[waiters-use-up-memory](waiters-use-up-memory.md).

**Cause.** A grant was looked at only when a request came, and its end changed nothing but the answer.

**Fix.** Each connection waits for the end of its grant. It then leaves its owners and its tenant at once, is refused like a stranger for 10 s, and is
closed. A client looks whether its connection has been closed before it sends a commit, so that it gets `SQLITE_AUTH` and not an unknown outcome. A
token with less than 2 s left gets no reservation.

A commit could still cross the close on its way (`security/revocation_leaves_outcome_unknown`), and the client can't ask what became of it without a good
token. So the server says unasked, 10 s ahead, that the token is no good. A client that has heard so sends its next commit over a new connection. Earlier
extensions pass over that frame, as they do a sign of life.

**Test.** `a_revoked_token_loses_its_lock_and_its_connections_and_is_told_why`, `a_commit_that_crosses_the_closing_of_a_revoked_connection_is_told_why` and
`a_token_that_is_about_to_expire_gets_no_lock`.

**Cost.** One more system call for each commit, not measured. In a token's last 2 s, whatever needs a lock gets `SQLITE_AUTH`. An extension of an
earlier release that commits more than 10 s after its grant has ended reports an unknown outcome, though nothing is saved.
