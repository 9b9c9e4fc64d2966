# `recover --from` took an empty pack store, and repaired nothing

**Found by** an independent test of the operator's commands.

**How it showed.** It succeeded, as did `status`, and no database could be read.

**Cause.** Any `--from` replaced a lost store, but only `--verify` and `--only` repaired.

**Fix.** Only a recovery that repairs replaces it, and `--new-pack-store` always repairs.

**Test.** `only_a_recovery_that_repairs_takes_an_empty_pack_store`.

**Cost.** None.
