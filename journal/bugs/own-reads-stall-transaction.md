# A large statement stalled after many that went as rows

**Found by** an independent tester of the core, on be8351f. 0f4ad6b has it too.

**How it showed.** After 3,000 point updates in one transaction beside other writers, an insert of 300,000 rows took 9.5 s of processor time instead of 1.5 s.
Another transaction took 47 s instead of 1.4 s, and looked hung.

**Cause.** A statement that goes by pages depends on all the stored pages that the transaction's own were made from. At every read of an own page, each of those was
looked up and added to the read set again.

**Fix.** Only those that the read set lacks are. It ends up the same.

**Test.** `a_large_statement_does_not_stall_for_the_many_that_went_as_rows_before_it`.

**Cost.** None.
