# A snapshot moved under a leaf that its transaction had changed

**Found by** a random load with a serial replay, in an independent test of 5645dc8.

**How it showed.** `BEGIN; SELECT; UPDATE`, another process's commit to a neighbouring row, and then a large write or a change of the schema. Every statement
succeeded. The large write undid the other's commit, and the change of the schema left a leaf with overlapping cells.

**Cause.** There were four ways to move a snapshot, and each had its own idea of what the transaction rests on. A transaction that begins with an unknown query has
an exact view and still goes by rows, so the leaf that it updates is not in its read set. The request for protection named such pages only for a padded view. For an
exact one it offered a move and named none.

**Fix.** `Movable::longest_file` says no unless a rule allows the move, and the anchors are worked out from what SQLite was given and what the transaction's pages were
made from, whatever the view and whether or not a range has been noted yet.

| way to move | what it now needs |
| --- | --- |
| a page lock, or admission | a padded view, no anchor, no running statement, no planned commit, and the same ranges |
| protection of trees | the same, or an exact view with no free list. The owner checks the anchors. |
| the exclusive lock | no anchor, no range and no running statement. The client checks that again as the answer comes. |
| a statement's own request | an empty cache. All of its pages are made anew from the list of changes, as before. |

The first also used to be open to a transaction's first statement while that ran, as its ranges are noted only at its end. No harm was seen from that.
SQLite can write a page that it has never read, if it frees the last page of a chain and uses it again. That change is made from no content, so it needs no anchor.

Forbidding the move for every exact view with rows also cures it. But each batch job's first transaction would then lose to a commit in its last table, so the anchors were kept.

**Test.** `writers/moving_snapshots.rs`. Its first form passed on the old code: after one overlap of two writers the connection did not yet expect rows.

**Cost.** Such a transaction is busy if another commits to a leaf that it has changed, as in 23cab19.
