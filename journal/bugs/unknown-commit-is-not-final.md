# A look after an unknown outcome could still be wrong

**Found by** an independent test of [the first fix](commit-lands-after-look.md).

**How it showed.** After `SQLITE_IOERR_FSYNC` an application looked for its row, found none, and booked again. The row was then there twice. The look came from another
process, token or URL, or from the same connection with a cursor open.

**Cause.** Only the client that had sent the commit could bar it, and only as it took a snapshot. A cursor keeps the old snapshot, so none was taken.

**Fix.** A commit now expires before its client stops asking.

- A server shows each client a stopwatch, ahead of an answer, at most every 5 s. No date is involved, so a wrong clock does no harm. A reading that is delayed only makes the limit earlier.
- `CommitBy` carries a limit of twice `PAGEFOLD_TIMEOUT` on that stopwatch. The owner checks it under its lock, as it orders the commit. The client asks for one timeout beyond the limit.
- If a commit was ordered in time and is still not durable at its limit, the owner begins no transaction until the store has settled it.
- A commit whose turn comes too late is sent again under a new id, with twice the time that it has waited. So a long line costs it one more turn, and no error.
- A cursor's snapshot is unusable after an unknown outcome. Reads, writes and the header's pragmas are busy until it is reset.

A limit that counts from the link's first exchange would need no message. But two machines' clocks drift apart by seconds a day, and links last longer.

**Not covered.** A refusal of the question ended the asking before the limit, [until a later fix](refused-question-leaves-commit-alive.md).
Servers and extensions before protocol 6. A server whose monotonic clock stands still, as in a suspended machine. The wait for a commit that the store has yet to settle has no test of its own.

**Test.** `transactions/look_beside_cursor_misses_commit`, `look_with_other_token_misses_commit` and `held_commit_lands_after_look`. Each fails without the fix.

**Cost.** About 20 bytes and three readings of the clock for a commit. One that waits in line for over 40 s, by default, is sent twice. Reads stop while a write to the commit store hangs for that long.
