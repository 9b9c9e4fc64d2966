# A Node request that could not be repeated took no lock

**Found by** an independent tester of the clients.

**How it showed.** Four processes answered each request and then ran its transaction. Of 400 that were answered, 396 were saved.
And `db.exec("BEGIN; …; COMMIT")` lost a conflict, was not repeated, and left its transaction open, so that the process's later writes failed.

**Cause.** A response and a script each rule out a repeat, but only an earlier commit or effect made a transaction take the lock.

**Still open.** Each fix that took the lock has been undone.

- An answer inside an open transaction is [held back in most cases](node-answer-before-lost-commit.md), but not in all (`programs/answer_comes_before_lost_commit`).
- A transaction that begins after the answer takes no lock (`programs/transaction_after_answer_can_lose`). bebfe53f took it at `BEGIN`, and was undone after an independent tester of the fix found worse.
  Streamed reports ran one at a time, and another process made 3 commits in 8 s where it had made 3,464. One that used `iterate` kept the lock for as long as its client liked.
  Two answered requests that awaited on their own connections stalled their process, and one was not saved. A lock at the first write would come too late for one that reads first.
- With one writer no lock is taken (`programs/one_writer_request_takes_no_lock`), though 0f4ad6b took it. Two fixes were tried. Both cured the script, and broke what works now.
  A transaction that has our lock and has only read must make way for the process's other connections, or they would wait for it in vain.
  - The first took the lock at any plain `BEGIN`. After making way, a write did not wait for the lock again, and was not refused though another had got ahead. With one writer a `COMMIT` must not be busy.
  - The second took it only in `db.transaction`, and again before a write. Four processes then left none of 320 requests half done, where they had left 232.
    But if a second connection wrote inside that transaction, its first read missed that write, since the snapshot was now taken at `BEGIN`.
    One that had only read in nested transactions, or had caught its busy write, failed where it used to succeed. A stale read is worse than the busy error, which a local file in WAL mode gives too.
- A script takes no lock (`programs/script_commit_leaves_transaction_open`). bebfe53f took it for one that begins with `BEGIN`, and 63a92c4d only if it also commits. That was undone after a second independent tester found worse.
  A script that failed in the middle, as on a duplicate key, kept the lock after its request, and no other process could write. Seven processes that wrote separate tables made 824 commits where they had made 3,977.
  The old bug is a busy error with nothing saved, and stops only its own connection.

**Test.** In `tests/tests/clients/package.js`: "a script takes no lock, so one that fails in the middle holds up no writer",
"one that has only begun its response takes no lock, so a report holds up no writer" and the next guard against what was undone.
