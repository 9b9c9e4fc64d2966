# In plain mode with a trace callback, a commit saves only the later items

**Open. Found by** a fuzzer of nested savepoints, run on [the fixes for the empty transaction](empty-transaction-is-missed-or-outstays.md). It shows without them too.

**How it showed.** `BEGIN`, `SAVEPOINT`, a write and `RELEASE`; then an outage fails the next item. Later items are saved by themselves, and `commit()` succeeds without the first.

**Cause, by reading.** The first `SAVEPOINT` goes unheard, so `Nesting` takes its `RELEASE` for the outermost and follows the transaction no further.

**Fix to try.** In `keep_stand_in`, call `Nesting::forget` if a `RELEASE` that passed for the outermost has left the file writing, in an open transaction that has not failed. That was written, and left out because it was not tested.

**Test.** `programs/unheard_savepoint_confirms_lost_order`.
