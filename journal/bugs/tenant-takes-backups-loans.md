# A tenant's admin could take the loans that are meant for backups

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** Hand-made `Lend` and `RenewLoan` requests were carried out for an admin of one scope, on its own databases. By the code,
each loan keeps a manifest in memory and its packs in the store for as long as it is renewed, charged to nobody, and the same request ends
a loan that the operator's backup has. How much memory that can take was not measured.

**Cause.** Only the steps of a backup that any server takes asked for the scope `*`, and not the two that go to an owner.

**Fix.** Those ask for it too, as docs/security.md says of `backup`.

**Test.** `scopes::a_tenant_can_neither_take_nor_end_the_loan_of_a_backup`, in `tests/tests/security`.

**Cost.** None: only `backup` sends them, and it needs such a token anyway.
