# An erasure succeeded and left the row

**Found by** independent tests of storage and of an operator's commands.

| where the row stayed | cause | fix |
| --- | --- | --- |
| an inherited pack that a sibling shares | Only the users of the database's own packs were purged. | All users of every lender's packs are, and the lenders. |
| the 1,001st fork | The list was cut short. | It is whole, or the purge fails. `PurgeRelative` spares each relative listing the others again. |
| a moved fork's copy | A move copied packs with the parent's later versions. | It rewrites such a layer. A fork no longer copies one from the manifest either. |
| a stopped server's cache | Only members were asked. | Each cache has a record, until an operator says that it is gone. |
| a cache whose disk refused a delete, or that was turned off | The purge went by the index. | It lists the folder. A cache that is off is emptied. |
| a checkpoint that a gateway put late | The owner went by its one listing. | A purge lists them again. |
| the ends of a first large commit's overflow pages | It was taken for an import. | Imports and restores say what they are, unless `secure_delete` is on. |
| another cell, after a drop with a damaged manifest | That counted as empty. | The drop looks in every cell. It also guards the manifest that it read, as giving back a fork's reference does. |

**What is left.** A put that arrives after the purge stays until the next. A fork that an earlier release has moved needs a purge of its own.

**Test.** `servers::erasure`, which includes seeded orders of steps with a search of every disk. The 1,001st fork, the damaged manifest and the two guards have no test in the suite.

**Cost.** A purge of one tenant purges every fork of its template that still shares a pack. It fails while a server with a cache is stopped. Such a server writes one key every ten minutes.
