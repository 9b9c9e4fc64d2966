# `retire-cell` gave each fork a whole copy, and stopped at a missing pack

**Found by** an independent test of the operator's tools.

**How it showed.** 20 MB with 20 forks took 423 MB. One missing pack failed every attempt.

**Cause.** Each database was moved by itself, and a move copies shared layers too, and checks all that it copies.

**Fix.** A database that shares packs only sends its new layers to the successor. Its old ones are left to the last step, which copies each object once under its own name. So are a damaged database's, with a
warning, and those that a database in a third cell has left behind. That step first checks the successor's room (`cells/retirement_fills_successor`).

**Tests.** `cells/retirement_copies_parent_for_each_fork` and `cells/missing_pack_stops_retirement`.

**Cost.** Until the restarts, `info` shows those packs in the old cell, and `move --cell` to the successor leaves them there too.
