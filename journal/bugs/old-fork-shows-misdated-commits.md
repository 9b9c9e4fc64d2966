# An old fork showed its parent's misdated commits

**Found by** an independent test of backups.

**How it showed.** A token for a fork of format 4 read a row that its parent had deleted.

**Cause.** With the parent and the log's entry gone, only dates said where the fork began.

**Fix.** Such a fork's whole past up to its first takeover by this release counts as its parent's.

**Tests.** `clocks/old_fork_shows_misdated_commits`.

**Cost.** Its own commits from before then need a token for `*`.
