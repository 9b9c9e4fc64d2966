# A purge passed over forks that it could not name

**Found by** independent tests of tenants and of the operator's tools.

**How it showed.** A purge succeeded with a note, and a deleted row stayed in a pack that a dropped fork shared, or one outside the token's scope. Beside a fork that was being deleted, a purge said that data was damaged.

**Cause.** The command purged relatives by name, and the owner only counted the rest. A purge took a missing pack for damage without asking whether its database was still there.

**Fix.** The owner reads each such fork's manifest. That needs a purge if it keeps a pack which the purged database does not, and has later or expired versions. A dropped one is then opened and purged.
For a live one outside the scope the purge fails, until a token that covers it has purged. Packs that another scope wrote, such as a template's, don't count. If a relative is dropped meanwhile, the command asks the owner again.

**Not chosen.** Purging the other scope's fork would let a tenant have another's database rewritten at will. Failing for any such fork would fail for as long as that exists.

**Tests.** `tenants/purge_passes_over_dropped_fork` and `erasure/purge_beside_deleted_fork_says_damaged`.

**Cost.** A few reads for each relative that has no name in scope.
