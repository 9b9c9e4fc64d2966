# An overloaded server handed databases to servers that could not read them

**Found** in [the second large run](../the-second-large-run.md#the-long-waits), by the engineer who ran it.

**How it showed.** Twenty takeovers took 5 to 27 s, and their databases then waited half a second or more for pages. The applications' threads all came to wait for those few, and the whole fleet's p99 was 14 s.

**Cause.** A move for overload, or to make room, gave the successor 8 s to warm up and then went ahead. But a successor is late just when the pack store is slow, and then it can't serve. The planner asks the pack store before it orders a move, and not 8 s later.

**Fix.** Such a move is left for later, as the others are. Only a server that is starved or leaving, or a database that has outgrown its machine, still takes a cold successor.

**Test.** `moves::an_overloaded_server_keeps_a_database_until_its_successor_can_read_the_packs`. Without the fix it fails with the fleet's own error.

**Cost.** A large database leaves an overloaded server only once it has been copied. The fix has not run on 500 machines, and the copies that jammed the pack store still take place.
