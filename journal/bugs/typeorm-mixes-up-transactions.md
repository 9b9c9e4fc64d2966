# TypeORM mixes up transactions that overlap (its own bug, partly worked round)

**Found by** random trials, during the work on this release. Who ran them was not recorded.

**How it showed.** In random trials, one transaction's failure undoes another that has succeeded. And if two began or ended in one turn of the event loop, later
saves succeeded and were never committed, even inside `retry`. Both happen on a local file too.

**Cause.** TypeORM has one connection, one flag and one count of levels for all its callers, and changes them only after an `await`. A transaction that overlaps another becomes its savepoint.
Ours last longer than a file's, so more overlap.

**Fix.** The package wraps TypeORM's query runner, so that each begin, commit or rollback waits for the one before. It waits only while promises are left to run, or a subscriber that saves would deadlock.
A first version waited for the next turn of the event loop. Requests then piled up behind a subscriber and overlapped, so that one's failure undid another's write.
The count stays right, unless a subscriber waits for a timer or a socket, or TypeORM is bundled.

The overlap itself is TypeORM's, and docs/clients.md warns of it. With no `retry`, three overlapping requests lost a write in 148 of 257 trials on a file without Pagefold, and in 268 of 402 with it.
With `retry` round each, and one transaction in each, they lost none in 911.
[A request that can be repeated waits](typeorm-loses-count.md) for the other. To make all others wait would deadlock wherever a transaction waits for a queue that saves,
and would not stop a lone write from joining.

**Test.** In `tests/tests/clients/package.js`: "TypeORM keeps count of transactions that begin or end in one turn of the event loop", and the next three.

**Cost.** A few promises for each transaction; not measured. The wrapper passes local files straight through.
