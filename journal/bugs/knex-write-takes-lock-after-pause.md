# A lone Knex write took a function's lock

**Found by** an independent test of the fix for processes with two databases, which had caused it.

**How it showed.** Functions were busy long before their timeout.

**Cause.** The write looked for a function with the lock only once, and was sent again after a pause.

**Fix.** It looks just before each try.

**Test.** `packages/knex_write_takes_lock_beside_other_database`.
