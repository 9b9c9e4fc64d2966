# A rehearsal's fork was in another scope

**Found by** an independent test of the tools for tenants.

**How it showed.** During `migrate --dry-run` on `acme`, a token for `acme.*` read all of it.

**Cause.** The fork is named `acme.pagefold-rehearsal`, and only a clearing fork was tied to its parent.

**Fix.** Both kinds are in a scope only together with their parent.

**Tests.** `tenants/rehearsal_is_in_another_scope`.

**Cost.** None.
