# A program with a savepoint for each item was told that a lost transaction had committed

**Found by** an independent test of applications in a short outage.

**How it showed.** One item's read failed, and its `ROLLBACK TO` succeeded. Two more items followed. PHP's `commit()` then returned true with nothing saved, and `pagefold.transaction` returned with only the last item saved.

**Cause.** The I/O error had ended the whole transaction, and [our late `ROLLBACK TO`](typeorm-stops-committing.md) hid that. The empty transaction that it left ended with one error, which the program took for the next item's.
The `SAVEPOINT` after that began a new transaction. The package missed it too, since the empty one's `RELEASE` was taken for a commit. A busy error in an item could end in the same way.

**Fix.** After a `ROLLBACK TO` or a `SAVEPOINT` in a failed transaction, an empty one is opened again whenever a statement has ended it, until the program itself says `ROLLBACK`, `COMMIT` or `BEGIN`.
The first form looked only for `ROLLBACK TO`, and missed a holder that has lost its lock, where the `SAVEPOINT` itself is busy.
It also left out transactions that began with `SAVEPOINT` or unheard. [A later fix](empty-transaction-ends-at-wrong-time.md) took those in.

**Test.** `programs/pdo_confirms_transaction_lost_in_outage`, `function_is_confirmed_after_lost_savepoint`, `unchanged_session_confirms_lost_order`, `bare_loop_confirms_lost_items`, and the two cases `no_later_savepoint_commits_…`. Each fails without the fix.

**Cost.** A program that goes on after such a `ROLLBACK TO` has every statement fail until it ends its transaction.
