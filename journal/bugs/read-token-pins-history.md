# A read token could stop its database's writers by keeping a snapshot open

**Found by** the developers: the documents of 0f4ad6b admitted the pin, and a test on bcdbedd showed what it does to writers.

This is partly fixed.

**How it showed.** A read token kept a snapshot open past the window, so nothing was collected, and the history passed `--max-history-size`. Every commit was then refused
for as long as the token lasted. A shorter window and `gc`, which the error advises, did nothing.

**Cause.** A pin counted the same whoever held it, and what it kept counted against the writers' limit.

**Fix.** A read token's pin is weak. Once a commit has been refused for the history's size, collection passes over weak pins while the history is over that limit, for up
to ten minutes after the last refusal. It still keeps the window, and all under a hold. The reader gets the error of a lapsed pin.

At first one refused commit of a tenant ended an auditor's snapshot too, as an independent tester of the fix found. So a token for `*` has strong pins, and weak ones hold
if the window alone is over the limit, since they then keep nobody out.

**What is left.** Commits are refused until that collection is done, and the reader can begin again (`server/pin_fills_history`, which is expected to fail). To give way
short of the limit would end honest snapshots that have kept nobody out, so that was not done.

**Test.** `a_read_tokens_snapshot_outlives_the_window_only_until_it_keeps_writers_out` and `a_tenant_that_is_over_its_limit_does_not_end_an_auditors_snapshot`.

**Cost.** In a database that is over its limit, an honest reader with a tenant's read token can lose a snapshot that has left the window. That is in vain if the rows themselves take
the room, which is known only once they have been packed. A read token for `*` can still keep writers out.
