# A reader that is paused as it begins loses its snapshot after 8 s

**Found by** an independent tester of the servers, on bcdbedd.

**How it showed.** Under a window of 2 s, a reader was stopped for 20 s just after its `BEGIN`, while another wrote. Its next read said that the version had expired. Promise 4 gives it 30 s.

**Cause.** A new snapshot has only the owner's brief pin, of 8 s. Its client asks for a pin of its own after 2 to 4 s.

**Fix.** An owner does not hear when a short reader ends, so it could not tell a paused process from one that is done. A process now says so, once, 2 to 4 s after its last snapshot of a
database. Until then, or for 35 s, the owner keeps the snapshots that it may have open. To keep every snapshot for that long would have made `pagefold gc` and purges wait as long.

**Test.** `servers/new_snapshot_lapses_early`.

**Cost.** One message each time that a process leaves a database idle, and one more lock at each begin. An extension of an earlier release still has 8 s, and so has a process whose link ends
while it is paused.
