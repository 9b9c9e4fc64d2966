# `blame` named an unrelated commit as a delete

**Found by** an independent test of the tenant tools.

**How it showed.** For a row that was deleted before its table got another key, it named an earlier change of the schema. With `--limit 1` it also advised a limit.

**Cause.** It searched only the last version of each schema, and took the row for absent from all the others.

**Fix.** The search ends where the key leads to no row, and the command says which versions it has not searched, and how to search them.

**Test.** `tests/scenarios/tenants/blame_invents_delete_before_new_key.py` and `tests/scenarios/tenants/blame_advises_limit_that_fails.py`, which failed before.

**Cost.** Such a row needs a second `blame`, by its old key.
