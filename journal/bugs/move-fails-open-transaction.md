# SIGTERM or a move failed an open transaction that had no conflict

**Found by** an independent tester of the servers, on bcdbedd.

**How it showed.** One connection updated a table and stayed open, another committed to a second table, and the owner got SIGTERM. The first `COMMIT` was busy: "so much has been
committed since this transaction began that it can no longer be checked". So it was after a fold and `pagefold move`. Nothing was lost.

**Cause.** A new owner's validator asked only the memtable what had changed since a snapshot. A server folds as it leaves, so that was empty, and every read counted as stale.

**Fix.** Before a request with such a snapshot is judged, the owner asks the layers (`owner/older_changes.rs`). That is `History::changed`, by which clients' caches are already kept right.
An answer serves only the snapshot that it was asked for. If there is none within 3 s, or the snapshot has been collected or was lost in a recovery, the transaction loses as before.
So it can if a further fold comes just while its request waits. With a fold and a move every second, 16 writers of long transactions lost 4 that way in 40 s, where they had lost 120.

**Test.** `a_transaction_that_is_open_while_its_database_is_folded_and_moved_loses_only_for_a_conflict`. It also has conflicts before and after the fold, and under the new owner.

**Cost.** Such a request waits for a read of the pack store, and for 3 s if that hangs. An owner keeps up to 1 MiB of answers for 30 s, which count among its recent changes.
