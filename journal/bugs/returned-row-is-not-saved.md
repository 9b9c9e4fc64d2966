# A row that a lone `RETURNING` had given could still be lost

**Found by** an independent test of frozen processes.

**How it showed.** A process fetched the first row of `INSERT … RETURNING`, and froze for 3 s. Another took the same id. The commit then failed as the cursor was closed, which Python ignores.

**Cause.** SQLite gives the rows first, and commits as the statement ends. A frozen process loses its lock.

**Fix, for `pagefold.connect`.** Its cursors fetch all the rows of such a statement inside `execute`. So the write is saved, or has raised its error, before the first row is given.

**What was tried in the extension, and failed.** A prototype committed at the first row. It lowered SQLite's count of running writers and ran a pragma, whose end then commits. Another process did see the rows at once.
But SQLite still takes the statement for one that it can undo:

| after the first row | today, as on a local file | with the early commit |
| --- | --- | --- |
| the statement is interrupted | It fails, and nothing is saved. | It fails, and **all is saved.** |
| `BEGIN; ROLLBACK` | Nothing is saved. | Both succeed, and **all is saved.** |
| another connection writes, and then this one | The other waits, and this one succeeds. | This one is busy. |

That trades a loss which takes a frozen process for wrong answers which take no fault. A lock that never lapses would let one frozen process stop every writer, and the script needs its rival to commit.
Nor can the write be saved later, since its id has been taken.

**Still open** for other connections: `programs/frozen_process_exits_without_returned_row`. `transactions/frozen_process_loses_returned_row` shows that the next use fails.

**Test.** `packages/package_loses_returned_row`, which fails without the fix.

**Cost.** Those rows are held in memory. `execute` and each fetch pass through one more Python function.
