# A read token can stop its database's writers by keeping a snapshot open

**Found by** the developers: the documents of 0f4ad6b admitted the pin, and a test on bcdbedd showed what it does to writers.

**How it showed.** A read token kept a snapshot open past the window, so nothing was collected, and the history passed `--max-history-size`. Every commit was then refused
for as long as the token lasted. A shorter window and `gc`, which the error advises, did nothing.

**Cause.** A pin counts the same whoever holds it, and what it keeps counts against the writers' limit.

**Fix.** A pin keeps only the pages of its own version, and those do not count against the limit ([layers-by-range.md](../layers-by-range.md)).

**What failed.** b90b8ec5 made a read token's pin weak: once a commit had been refused for the history's size, collection passed over it. An independent tester then found that one refused commit
ended an auditor's snapshot, and the writer was still refused. 2ab280aa spared tokens for `*`, but a tenant's honest reader could still lose its snapshot. That breaks
[promise 4](../../docs/promises.md#4-exact-history), and is worse than this bug, so both were undone. A server can't tell an honest long reader from a hostile one.

**Test.** `a_reader_past_the_window_does_not_fill_the_history`, and `a_history_that_is_over_its_limit_ends_no_readers_snapshot`.

**Cost.** A tenant's readers can keep up to 256 versions of a database beside its limit.

**What is left.** Beyond 256, a version keeps all later ones too (`tenants/many_snapshots_fill_history`). There has been no time for a fix. The manifest lists each, so a higher number only moves the limit. Refusing the 257th would fail honest readers of a busy database,
and leaving those versions out of the count would let a reader and a writer together store without bound.
Nor has there been time for one tenant slowing the others on its server.
