# A frozen waiter woke to a lock that it had already lost

**Found by** the [check of the promises](../promise-check.md).

**How it showed.** In [the check of the promises](../promise-check.md), a process was frozen for 4 s inside `BEGIN EXCLUSIVE`, which then succeeded
beside the true holder (`server/grant_lapses_in_freeze`). Its `COMMIT` was busy. A statement with `RETURNING` gave a row in the same way, and lost it. 0f4ad6b does the same.

**Cause.** The extension took a grant however long it had lain in the socket.

**Fix.** An answer is good only for a second from its question, since no reservation ends sooner than that. A grant that is read later is confirmed by the owner,
and so is a confirmation that is read late, up to three in all. If the reservation has lapsed, the writer waits again. A process that is frozen after that can't be helped.

**Test.** `a_waiter_that_was_frozen_through_its_turn_does_not_begin_beside_the_holder`, and the same `…_gets_no_row_…`.

**Cost.** One more round trip, with the lock held, after a wait of over a second. No new message.
