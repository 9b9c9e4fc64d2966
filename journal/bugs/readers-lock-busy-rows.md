# Readers locked busy rows, and slowed the writers beside them

**Found by** an independent tester of 67125d3, who timed it beside 0.1.0.

**How it showed.** 128 new processes moved crates between bins, and one request in seven only looked at 50 of them after a plain `BEGIN`.
The writers made a third of what they did in 0.1.0.

**Cause.** Since 9e8c4417 a transaction whose first query was young kept its hints for locks where writers crowd. It then locked each row that it read, to its end.
The same happened for good, in 0.1.0 too, wherever readers shared their first query with writers that say a plain `BEGIN`.

**Fix.** One whose first query has only read locks no rows. Any other lets go at the first later query, or length of a loop, that no write has lately followed.
[readers-and-writers.md](../readers-and-writers.md) has the rules and the figures.

**Test.** `tests/scenarios/load/readers_lock_busy_rows.py`, and `tests/tests/writers/readers.rs`. The script now counts the looks that have locked, where it compared two rates.

**Cost.** A writer that takes a path on which its process has only seen readers may lose that attempt. The process then knows the path.
