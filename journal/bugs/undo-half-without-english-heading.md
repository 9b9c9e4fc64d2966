# `migrate` ran undoing halves, and refused harmless titles

**Found by** independent tests of the tenant tools.

| how it showed | cause | fix |
| --- | --- | --- |
| A half under `-- Deshacer` ran. | Only a `DROP` was known by what it did. | So is an update, a delete or a rename that takes back what stands before the comment. Some other languages' headings count too. |
| A half ran because 5645dc8 had run it for another tenant. | That file could not be changed, so it was let through. | It is refused, until `NAME.whole` says that all of it is meant. |
| `-- Revert #1234` on the first line was refused. | It was judged as a heading between halves. | Above all SQL, only a tool's mark or a bare heading counts. |

**Test.** `unmarked_undo_half_is_run`, `undo_half_with_precedent_is_run` and `harmless_heading_is_taken_for_undo`.

**Cost.** A step that rounds by `/ 2` and then `* 2`, with a comment between, needs that file.

**What nothing can do.** `DROP INDEX`, a comment and `CREATE INDEX` is both an ordinary step and a step with its undoing half. Only the comment's meaning differs. To refuse all
such files would refuse most changes of a view or a trigger. `undo_half_that_rebuilds_is_run` stays open.
