# `save()` inside Django's `iterator()` is left half done

**Found by** an independent tester of [the fix for lone writes](lone-write-left-half-done.md). It is on be8351f too.

**How it showed.** Under `RetryMiddleware`, a view saved each row of an `iterator()` of three chunks. After one commit to another table it answered 500, with 51 of 300 rows saved.

**Cause.** The open query keeps its snapshot. Each repeat of the write runs on that, and loses again.

**What was tried, and failed.** We ran the write under `BEGIN EXCLUSIVE` after it had lost, once or 20 times. That saved the same 51 rows: after a loss beside the open query, the `BEGIN` is itself busy.
To take the lock before every write would put most requests in one line, and is no full cure. With `atomic` round each `save` all 300 were saved, but only 50 if the rival changed the next row.

**Fix.** Django's backend puts the rest of an open query's rows aside before a write. A connection from `pagefold.connect` does so only once a write has been refused the lock, and then sends that write again.
It stops at 256 MiB, since a query may have no end. A loop that meets no other writer costs nothing more.

An independent test found that the first form also took rows from a cursor that another thread was stepping, which cut answers short and crashed (`transactions/write_takes_rows_of_another_thread`). A connection that threads may share now puts no query aside.
It also showed that a loop which commits each row, or uses `executemany`, is not helped (`transactions/package_loop_is_left_half_done`). There the commit loses, and can't be repeated.

To put the rows aside before the driver's `BEGIN` was then tried, and turned down. A loop added 1 to each row's value, and another process added 50 to a row ahead of it:

| the loop | as it is | with the rows put aside first |
| --- | --- | --- |
| commits each row | busy halfway, and the 50 are kept | succeeds, and **the 50 are lost** |
| commits once, at its end | busy, with nothing saved | succeeds, and **the 50 are lost** |
| has `isolation_level=None` | succeeds, and **the 50 are lost** | the same |

So it trades an error for a silent loss, which the fix above does too (`transactions/rows_put_aside_lose_update`). Nothing tells whether a write was computed from the row.
Only to hold the lock for the whole query would avoid both, as a local file's rollback journal does, and that is what a transaction round the loop asks for.

**Still open** on other connections (`transactions/bare_loop_is_left_half_done`), and in plain mode or on an attached database, where the write takes no lock. The extension can't put rows aside by itself. To step a statement overwrites
the text that `sqlite3_column_text` has handed out: in a trial, a pointer to the first row's value showed the second's. A loop in C binds that very pointer to its write, and would save the wrong value.
To move the cursor to the newer version would show one query two versions, and this script's loop would never end.

A prototype took the lock again after each commit beside a cursor, and kept it until that closed. The loop then saved all four rows, but three of its rival's four writes were busy.
After one `fetchone()` and one write, a cursor that was left open kept a writer of another table out, and still did 4 s later. Programs leave such cursors all the time, so it was not kept.

**Test.** `packages/save_inside_iterator_is_left_half_done`, which fails without the fix.

**That test now accepts a loop on `pagefold.connect` that is busy half way,** as in WAL mode. An independent tester showed that a local file in DELETE mode finishes the loop, and that it is the rival who is busy there.
`tests/known-bugs/packages/loop_beside_one_commit_stops_half_way.py` has that strict form, with the local file as its control. Both ways to pass it are those that were turned down above.
