# Many large commits of one tenant undid each other for minutes

**Found by** an independent tester of clusters, on bcdbedd.

**How it showed.** 120 connections with one scoped token each committed 20 MB to a database of their own, with no fault. After two minutes 18 were saved, and the rest were still
in their statements, far past their `busy_timeout`. Twelve at a time took 17 s in all.

**Cause.** An upload keeps up to 32 MB of its tenant's memory. One whose batch found no room was thrown away, however far it had come, and began again 40 ms later with as much right
to the room as the others. Only those pauses counted against the busy handler.

**Fix.** An upload that is thrown away gives its place to nobody: there are then only as many places as uploads were left, and one more with each second. An upload may not grow into
the last eighth of the memory, so one that has its 32 MB finds room for every further batch. Holders of locks were exempt [at first](holders-large-commits-undo-each-other.md).
A client that has been put off asks again with a batch of one page, and counts the time of an upload that was in vain against its busy handler.

A fixed number of places was rejected. Nobody knows an upload's size as it begins, so it would have held back a hundred commits of 1 MB, which fit.

The same load now takes 6 s, with the extension of 0f4ad6b too.

**Test.** `uploads_that_together_want_too_much_memory_do_not_undo_each_other`.

**Cost.** A tenant's uploads have 392 MB and no longer 448. For some seconds after a shortage, a large commit can wait for a place though there is room. Those that wait are served in no order.
