# `save()` inside Django's `iterator()` is left half done

**Found by** an independent tester of [the fix for lone writes](lone-write-left-half-done.md). It is on be8351f too.

**How it showed.** Under `RetryMiddleware`, a view saved each row of an `iterator()` of three chunks. After one commit to another table it answered 500, with 51 of 300 rows saved.

**Cause.** The open query keeps its snapshot. Each repeat of the write runs on that, and loses again.

**What was tried, and failed.** We ran the write under `BEGIN EXCLUSIVE` after it had lost, once or 20 times. That saved the same 51 rows: after a loss beside the open query, the `BEGIN` is itself busy.
To take the lock before every write would put most requests in one line, and is no full cure. With `atomic` round each `save` all 300 were saved, but only 50 if the rival changed the next row.

**Still open.** `programs/save_inside_iterator_is_left_half_done`, which is expected to fail.
