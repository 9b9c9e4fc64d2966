# An extension of 5645dc8 could corrupt a database through upgraded servers

**Found by** running the independent tests of commits with the old extension and the new server.

**How it showed.** A large write undid another's commit. A change of the schema, or a lost answer beside an index build, left a corrupt table. An online index lacked rows.

**Cause.** The fixes for [the moving snapshot](snapshot-moves-under-changed-leaf.md), [the cursor's pages](cursor-keeps-unproved-pages.md) and
[the index](online-index-misses-moved-rows.md) are in the client. The owner's own check needs hashes, which protocol 5 does not send.

**Rejected.** To refuse each old commit that can't be proved sound. Without hashes none can, so no old application could write during an upgrade.

**Fix.** Each mistake begins with one answer of the owner's. An old client now gets another, which is as true (`owner/old_writers.rs`).

| its mistake | what it is told |
| --- | --- |
| It moves an exact view, and names no changed leaf. | Its ceiling counts as one page lower, so only a padded view moves. |
| It takes "not known" for "not renumbered". | After a lost answer, that every page may have been altered. |
| It takes an unchanged page to be in the same tree. | The list of changes also has each page with a new parent, and all below those. |

**Still open.** Three wrong reads beside a cursor that is open across a commit: `sqlite_sequence`, the table of an online index, and `freelist_count`. The old extension serves those
from its own memory whatever it is told, and can't write in that state. The owner is not told of cursors. To prevent the first two it would have to refuse every merge of sequences and every
index that has caught up. A job or a migration that starts in a new process would then lose each time on a busy database. For the third it would have to refuse every commit that another came before.

**Test.** Four scripts of `tests/known-bugs/old_extension`. Each fails without the fix.

**Cost.** Only for old extensions. A transaction with an exact view is busy if another has changed a table that it comes to later, as in 23cab19. A loop beside a cursor is busy after a lost answer.
For each catch-up of an index the owner reads the changed pages in both versions.
