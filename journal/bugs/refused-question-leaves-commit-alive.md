# An outcome was called unknown while the commit could still be saved

**Found by** an independent test of [the expiry of commits](unknown-commit-is-not-final.md).

**How it showed.** The network held a commit up, and the server refused the client's question about it, for a token that it did not trust. `SQLITE_IOERR_FSYNC` came at once.
Another process found no row, and the commit was saved after that.

**Cause.** Only an outage kept the client asking. A refusal of any kind, overload among them, ended the asking before the commit had expired.

**Fix.** There is one way to that error, and it is closed until the commit's life is over. Meanwhile the client asks twice a second, so a refusal that passes now gives the true outcome.
An answer to the commit that is no verdict takes the same way.

A commit that the server itself has abandoned needs no wait. It has arrived, and has been dropped, saved, or left to the next owner, which settles it before it serves. The first form of this fix waited there too,
and the trials of failed requests then never came to an unknown outcome.

We had guessed that a server which refuses the question would refuse the commit too. But the commit travels over the old link, which keeps its grant.

**Test.** `transactions/refused_question_leaves_commit_alive`, which fails without the fix.

**Cost.** After a final refusal the error takes about twice `PAGEFOLD_TIMEOUT`, 41 s by default. That holds even if the database has been dropped, since a drop can be undone.
