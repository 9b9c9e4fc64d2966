# `transaction(db, fn)` returned though a caught error had undone its changes

**Found by** an independent tester of programs.

**How it showed.** A function that had changed only the schema returned with nothing saved (`programs/function_confirms_lost_migration`). Under `PAGEFOLD_LOCAL` half of a function was saved, and one that used `with db:` was saved and raised (`programs/local_function_is_saved_by_half`).

**Cause.** The package took an unchanged `total_changes` to mean that nothing was lost. On a local file it had nothing to ask at all.

**Fix.** On a cluster it goes by the extension's record of unsaved transactions alone. On a file, a savepoint shows that the transaction is the same, and a number in the temporary database whether it committed. The sweep then showed later transactions of the function that an error had undone, which `pagefold.connect` now counts. A savepoint was not used on a cluster, since it would be every transaction's first statement, by which the extension predicts it.

**Test.** `packages/function_returns_only_if_saved`, a random sweep that fails on 0.2.0. An independent tester of a first fix added `packages/local_function_misreports_its_fate` and `packages/function_that_wrote_nothing_fails`. That fix had raised for a function that wrote nothing and rolled back, and taken any failure of its `RELEASE` for the transaction's end. The cure of the former let a function that had only read lose its transaction and write on, which a second tester found (`packages/function_goes_on_after_losing_its_reads`). Now a rollback is harmless only if the function has written nothing, before it or after.

**Cost.** On a local file it can't tell what a function has committed after its transaction was lost, and its error says so.
