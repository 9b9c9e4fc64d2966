# A change that `ROLLBACK TO` had undone was committed

**Found by** outside readers of 0f4ad6b.

**How it showed.** `merges/rolled_back_insert_commits`: an INSERT came back after the snapshot had moved.
`merges/rolled_back_delete_commits`: under `ids loose`, a DELETE did.

**Cause.** A rollback is recognized by the pages that SQLite plays back. Where those fitted two statements, `ChangeLog::undo` took the
later, since "the same pages are the same rows". That is false once a move has taken a row to another leaf, or a mark has stood in for one.

**Fix.** If any change lies between two places that fit, neither is chosen. If nothing has altered the pages behind SQLite's back since the
earlier place, they are still SQLite's own, and the transaction goes on as pages. Otherwise it is busy, and its retry is by pages.
This replaces the special cases for generations and for merges.

**Test.** In `writers`, `an_insert_that_is_rolled_back_is_not_saved_though_a_move_has_left_its_leaf_as_it_was`,
`a_delete_that_is_rolled_back_is_not_saved_though_a_mark_has_stood_in_for_its_row` and
`a_rollback_that_fits_two_places_in_one_snapshot_commits_at_once_as_pages`. The serial replay has two new kinds of round
(`replay/rows/savepoints.rs`), with full last leaves, moving snapshots and marks. On 0f4ad6b the one with exact ids finds the insert, and the one with loose ids the delete.

**Cost.** Such a transaction conflicts as one of pages does, or takes a second attempt. Not measured.
