# A transaction that had asked for `data_version` committed after another

**Found by** an independent tester.

**How it showed.** A program that trusted the answer saved duplicate numbers in 20 of 20 rounds (`stale_data_version_saves_duplicates`). `page_count` and `freelist_count` had the same fault.

**Cause.** Those answers were in no read set.

**Fix.** Such a transaction [has read the whole version](../whole-version-reads.md).

**Test.** `transactions/made_up_answers_are_validated`.

**Cost.** It is busy beside any other commit.
