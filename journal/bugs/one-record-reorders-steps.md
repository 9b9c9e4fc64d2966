# One tenant's record decided the order of others' steps

**Found by** an independent test of the tenant tools.

**How it showed.** With `views.sql` in the folder, a new tenant got step 20 before step 9. And once `seed.sql` had been applied last, every new step was refused.

**Cause.** All steps were sorted by the fullest record, which a tenant can write. A new step was compared with the last applied one, however that was numbered.

**Fix.** A record that is against the numbers is passed over, and the rest must agree. A new step is compared with the last that is numbered as it is.

**Test.** `tests/scenarios/tenants/one_record_reorders_steps_of_others.py` and `tests/scenarios/tenants/applied_unnumbered_file_stops_new_steps.py`, which failed before.

**Cost.** None.
