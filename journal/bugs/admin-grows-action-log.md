# An admin could grow the log of actions without limit

**Found by** the developers: the documents of 0f4ad6b admitted it.

**How it showed.** A tenant's admin, whose one database may have 16 KiB of history, set the same window 500 times. Each was accepted, and stayed in the cluster's log.

**Cause.** An entry is stored before its request is looked at, no request removes one, and none counted against a limit.

**Fix.** The bytes that each scope's tokens add are counted, in `logged/<scope>`. They may come to as much as the histories of all the databases that the token may have:
`--max-history-size` times `--max-databases`. Past that an action is refused before anything is done or logged, so no entry is lost and no action goes unrecorded.
A fixed number was rejected: an honest tenant's log grows for ever too, and would reach it. A token for `*` has no limit, and can still act for the tenant.

Each server adds to the stored count as it archives, every 20 s. So a scope can pass its limit by the 2,000 entries that each other server may have gathered.
Entries from before this release or a recovery are not counted, nor those of a server's last 20 s.

**Test.** `a_scopes_actions_are_refused_once_their_log_is_as_large_as_all_its_history_may_be`.

**Cost.** One more read of the commit store for each action of a tenant, and a new key for each scope. An action counts some 150 bytes, so a token that may store only 1 MB has
some 7,000 of them, and then needs higher limits even for a hold or a drop. The defaults are in effect no limit, as they are none on what such a token stores otherwise.
