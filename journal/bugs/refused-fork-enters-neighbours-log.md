# A refused fork entered another tenant's log

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** An admin of `ours/*` asked again and again for a fork named `theirs/shop`. Each was refused, but `log --cluster` with a
token for `theirs/*` showed `fork … to theirs/shop … requested`, which says that it may have been carried out.

**Cause.** An entry is stored before its request is looked at, and a fork's belongs to the child's log too unless it is known to be refused.
One that was archived in between stayed so for good, since its later form is out of that scope.

**Fix.** A fork whose name is out of the token's scope is logged in other words, which put it only in its source's log.

**Test.** `scopes::a_fork_into_anothers_scope_is_at_no_time_in_their_log`, in `tests/tests/security`.

**Cost.** None. Entries from before stay as they are.
