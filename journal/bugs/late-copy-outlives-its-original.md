# A cancelled retirement's copy stayed for good if its original had gone first

**Found by** a reading of [the fix for late copies](late-copy-outlives-cancel.md).

**How it showed.** A copy arrived in the successor after `--cancel` and `drop --forever`, or the successor was down for that delete. Nothing ever deleted it.

**Cause.** Only the delete of an original reached its copy, and the cancel threw away its list of what might have one.

**Fix.** The list stays until the next retirement into that cell. As it starts and each hour, a server deletes from the successor each listed pack or checkpoint that its own cell no longer has.
Such names are never used again, so this takes no turn, and a server that is paused in it can't harm a later retirement.

**Not chosen.** Deleting all that has the cell's ids. The first cell may rightly have such packs, from a larger cluster.

**Test.** `a_copy_that_arrives_after_a_cancel_and_after_its_original_is_erased_is_deleted_too`, which failed before.

**Cost.** Each server lists one empty folder an hour. After a cancel it also reads that list, and lists the successor's folders and checkpoints. A later `--cancel` of that cell needs each former successor to answer.

**What is left.** For that hour the copy is there, like [any late put](late-copy-outlives-cancel.md). A cell that is no server's home is not looked after. Nor is an object that is made in the cancel's last 10 s, if the successor is down as it is deleted.
