# With a short timeout, a move failed a large commit

**Found by** an independent tester of the servers, on bcdbedd.

**How it showed.** With `PAGEFOLD_TIMEOUT` at 1 s, a database was moved a second into a commit of 800 MB. The commit was busy, and nothing was saved.

**Cause.** The client uploads everything again to the new owner, and only then hears that its epoch is old. That upload counted against the time for retries.

**Fix.** An upload that ends with the news of a later epoch is not counted. It is still made a third time.

**Test.** `an_upload_that_is_repeated_for_a_new_owner_does_not_use_up_the_time_for_retries`.

**Cost.** A large commit goes on for as long as each of its whole uploads meets a new owner.
