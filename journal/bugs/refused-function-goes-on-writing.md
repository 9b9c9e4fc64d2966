# A Node function that was refused for awaiting saved its second half

**Found by** an independent test of SQL and the drivers.

**How it showed.** `transaction(db, () => transfer())` threw and rolled the debit back, and the credit after the `await` committed by itself.

**Cause.** A promise can't be stopped.

**Fix.** Every later write by that function fails with the same error.

**Test.** A case of `in_node_a_caller_is_told_what_was_saved`.

**Cost.** None.
