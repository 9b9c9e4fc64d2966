# A function wrote after its own empty commit

- **Found by** an independent tester of the fixes.
- **How it showed.** It read 100, committed, and wrote 99 over a delivery of 50. `transaction` returned. 0.2.0 raised an error and saved nothing.
- **Cause.** The commit clears the watched transaction and counts as no saved one. So `fate` finds nothing lost, and the driver's next transaction is committed without the reads' lock.
- **Fix.** If the function has saved nothing and leaves another transaction open than the one that it was given, that is rolled back and `transaction` fails.
- **Test.** `programs/function_writes_after_own_empty_commit`.
- **Cost.** One more pragma for each function, which the extension answers by itself. A function that commits first and has read nothing is refused too, as in 0.2.0.
  `packages/function_returns_only_if_saved` had demanded its success, and now allows that one refusal if nothing is saved.
