# A tenant's admin could grow the cluster's log without limit

**Found by** reading the code.

**How it showed.** A token with the tightest limits added entries for as long as it liked.

**Cause.** Entries counted against no limit.

**Fix.** A scope's entries may take as much as its `--max-history-size`. Further actions are refused before they are logged.

**Tests.** `servers/admin_grows_action_log`.

**Cost.** Two reads and a write for each scope that acts, in each 20 s. A scope that has used up its part needs a token with a higher limit.
