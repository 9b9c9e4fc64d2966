# A purge in a follower missed copies that were nobody's relatives

**Found by** an independent test of the operator's tools, and the second by reading.

| where the row stayed | cause | fix |
| --- | --- | --- |
| a copy that `follow` had replaced | It is a dropped database that shares no pack with the new copy. | The purge fails, and names the command that deletes it. It is not deleted unasked, since it may have commits that the source has lost. |
| a fork that was copied whole, and is dropped or new | It has its own copy of the parent's packs, and only its owner shed their later versions. | The purge of a database that came from another region looks for such forks by their origins, and treats them as relatives. |

**Tests.** `regions/purge_leaves_row_in_replaced_copy` and `regions/followers_dropped_fork_keeps_row`. For a fork that is only new, `regions/followers_new_fork_keeps_row`.

**Cost.** Each purge lists the dropped databases. In a follower, also once it is promoted, it reads every database's manifest.
