# A copy of a template lost its exact tables, `secure_delete` and `idle-lock`

**Found by** an independent tester: `operator/template_loses_exact_tables` and `operator/template_loses_secure_delete`.

**How it showed.** `create --from` succeeded. The tenant's invoices then had gaps, and a person who was erased by the manual stayed in its pages.

**Cause.** It copied a type that had two of the five settings.

**Fix.** [Settings are one value](../settings-are-one-value.md).

**Test.** `tenants/every_copy_has_all_settings`, which fails on 0.2.0.

**Cost.** Such a template takes an admin's token. Tenants that 0.2.0 has made keep what they got.
