# `migrate` of one tenant skipped a deleted step

**Found by** an independent test of the tenant tools.

**How it showed.** A restored or new tenant that was migrated by its name got step 3 without step 2.

**Cause.** The records beside it were read only if it lacked the folder's first step.

**Fix.** They are read whenever a step is due. A deleted step counts if several of them have had it and none has gone past without it. One alone does not count, or a trial in staging would stop production.

**Test.** `tests/scenarios/tenants/lone_tenant_skips_deleted_step.py`, which failed before.

**Cost.** Migrating one tenant reads the record of each that is beside it.

An independent test of this fix showed that a trial in two staging databases stopped one that had gone past that number (`others_step_stops_migrate_for_good`). The pattern's own records now count too.
