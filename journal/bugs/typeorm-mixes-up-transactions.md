# TypeORM mixes up transactions that overlap (partly fixed)

**How it showed.** `programs/typeorm_mixes_up_transactions`: one transaction's failure undoes another that has succeeded. And if two began or ended in one turn of the event loop, later
saves succeeded and were never committed, even inside `retry`. Both happen on a local file too.

**Cause.** TypeORM has one connection, one flag and one count of levels for all its callers, and changes them only after an `await`. A transaction that overlaps another becomes its savepoint.
Ours last longer than a file's, so more overlap.

**Fix.** The package wraps TypeORM's query runner, so that each begin, commit or rollback waits for the one before. It waits only while promises are left to run, or a subscriber that saves would deadlock.
A first version waited for the next turn of the event loop. Requests then piled up behind a subscriber and overlapped, so that one's failure undid another's write.
The count stays right, unless a subscriber waits for a timer or a socket, or TypeORM is bundled.

The overlap itself is open. [A request that can be repeated waits](typeorm-loses-count.md) for the other. To make all others wait would deadlock wherever a transaction waits for a queue that saves,
and would not stop a lone write from joining.

**Test.** In `tests/tests/clients/package.js`: "TypeORM keeps count of transactions that begin or end in one turn of the event loop", and the next three. The script shows what is left.

**Cost.** A few promises for each transaction; not measured. The wrapper passes local files straight through.
