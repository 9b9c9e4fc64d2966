# More ways in which work was confirmed after its transaction was lost

**Found by** an independent test of [the rule for the empty transaction](empty-transaction-ends-at-wrong-time.md).

| how it showed | cause | fix | test, in `repeats/` |
| --- | --- | --- | --- |
| The outermost `RELEASE` succeeded with nothing saved, and every later statement was interrupted. This came with that rule. | An inner `SAVEPOINT` of the same name had failed as FTS5 wrote its index, and was counted as made. | One is not counted if SQLite was told of a failure while it ran, and the transaction has failed. | `failed_savepoint_of_same_name_confirms_lost_work` |
| After a `RELEASE` was refused for writing two databases, all later writes succeeded and none was saved. | SQLite stays in an empty transaction, which only some failures marked as such. | `note_unsaved` marks it wherever its savepoints are dropped. | `refused_release_swallows_later_writes` |
| `commit()` saved only the later items, after a failed read of a database that was attached after `BEGIN`. | A new file took it that no transaction was open. | It starts by not knowing, and looks as the next statement starts. | `attached_failure_confirms_lost_order` |
| The same for any attached database, with a trace callback that was set just before `BEGIN`. | Only the file that found the callback knew that statements had gone unheard. | A file that saw the last transaction end takes note of one that is open and has written. | `traced_attached_failure_confirms_lost_order` |
| After a freeze, every statement was interrupted. | As in the first row, but `query_only` had failed the flush, with no call to the file. | A write that ends while writes are forbidden counts as such a failure. | `read_only_savepoint_leaves_connection_stuck` |

The last two were left by a first form of this fix.

**Not chosen.** Counting no `SAVEPOINT` of a failed transaction. One can succeed beside a cursor, and its `RELEASE` would then pass for the outermost.
Taking note of any transaction that is found open: it may be an empty one that another file has opened.

**Cost.** After such a refused `RELEASE`, one more statement fails unless the program sends `ROLLBACK`.
