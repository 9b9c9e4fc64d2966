# `pagefold.transaction` could not win after a conflict

**Found by** an independent tester of the clients, on be8351f.

**How it showed.** With a `row_factory` or a `text_factory`, a conflict raised `ValueError` or `TypeError`. With a long-lived cursor that had rows left, every repeat lost.

**Cause.** The helper read `PRAGMA pagefold_error` through the program's factories. And an open statement keeps its snapshot through `ROLLBACK`, so the next `BEGIN` joins that.

**Fix.** The reason is read without the `row_factory`, and decoded. If that fails, the error goes without its note.
The first fix, e08ff471, raised `TypeError` on a pool's or a tracer's wrapper of a connection. An independent tester of that fix found it.

**The cursor:** `packages/open_cursor_keeps_repeat_losing`. Beginning with a plain `BEGIN` or `BEGIN EXCLUSIVE` was tried, and joins the same snapshot.
Python can't list a connection's cursors, and to reset them all would cut short, in silence, a loop round the helper.
50c4d74c ended those that the function could reach, and removed the script. That cure was lost unnoticed when [functions came to run once](../functions-run-once.md), and running the removed scripts again showed it.
Now the heap is searched after the third, fourth and fifth loss, and a cursor that each of those calls has begun anew is ended. The script declares its function repeatable, and is back.

**Test.** `test_so_it_is_whatever_the_connection_makes_of_rows_and_texts` and the two after it, in `tests/tests/clients/package.py`.

**Cost.** None.
