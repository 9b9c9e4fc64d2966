# A line of losers overflowed the stack

**Found by** outside readers of 0f4ad6b.

**How it showed.** `server/line_of_losers_overflows_stack`: 200 ordinary writers aborted the server within two seconds.

**Cause.** A writer that has waited for a lock has its ranges checked as its answer is put together. If it has lost, its locks pass on, and the next
one's answer was put together inside the first. Each level took some 20 KB of stack.

**Fix.** `Owner::deliver_all`, through which every answer of the sequencer passes, never delivers on a thread that is delivering already. It leaves
those answers to a task. The wait graph is walked in loops, and no other answer starts the next.

**Test.** `a_server_outlives_a_line_of_losers_…` in `tests/tests/security/lines.rs`: 2,000 waiters at a row, a rowid allocation, a page and the
exclusive lock. The first two abort a server without the fix. The others guard waits that had no such path.

**Cost.** About one task for each loser in a line. Not measured.
