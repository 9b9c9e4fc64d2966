# Large commits still undid each other if their writers held locks

**Found by** an independent tester of the servers' fixes, on 2ab280aa.

**How it showed.** 120 connections with `writers=one`, as under `pagefold run`, and one scoped token each committed 20 MB to a database of their own. 95 were busy after 20 s,
whatever their `busy_timeout`.

**Cause.** [The first fix](large-commits-undo-each-other.md) exempted the holder of a lock, so that it would never wait for those who wait for it. But holders of different
databases are many, and they used up the reserve too. A holder's client tried again only for as long as in an outage.

**Fix.** Every upload needs a place, and none grows into the last eighth of a budget. Holders have places of their own, so they wait only for each other, and may also grow into the
reserve. A holder's commit that finds no room goes on for `PAGEFOLD_TIMEOUT`, as before, and then for as long as its busy handler says.

**Test.** `uploads_by_holders_of_locks_do_not_undo_each_other`.

**Cost.** Holders' uploads have 448 MB and no longer 512. For some seconds after a shortage, one can wait for a place though there is room, and it keeps its lock meanwhile.
