# What page 1 makes up is validated

`data_version`, `page_count` and `freelist_count` are not stored. Each snapshot makes them up, so they were in no read set, and any commit can change them.
A program that kept the highest invoice number in memory, and trusted `data_version`, saved duplicates in 20 of 20 rounds.

| option | what came of it |
| --- | --- |
| Validate the length and the free list alone. | Not built. It needs a new condition in the protocol, and does nothing for `data_version`. |
| Take the lock at the pragma. | Not built. A reader that polls would keep writers out. |
| Only insist on the lock at the commit. | Not enough. The snapshot can move forward between the pragma and the commit. |
| **Pin the snapshot, and commit only directly after it.** | Chosen. The owner has that condition already, for holders of the lock. |

FTS5 asks for `data_version` at each search, only to know whether to read its pages again. It is told by its single quotes, and by running inside another statement or its preparation. At first the quotes alone counted, so a program that wrote the same text was not validated.

The sweep is `transactions/made_up_answers_are_validated`. Of its transactions that had a rival, 0.2.0 committed 98 of 108, and this code none of 107. Each commits without the rival.

**Cost.** Such a transaction is busy beside any other commit, as on a local file in WAL mode.

**Not cured.** `data_version` still changes after a connection's own commits (`programs/data_version_changes_with_no_other_writer`). SQLite counts it up as it empties its cache,
which each writer must do. To hide that we would have to set the counter for the program's question and back for FTS5's. That was not tried.
