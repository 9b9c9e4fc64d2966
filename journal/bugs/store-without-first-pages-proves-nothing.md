# A store without its first pages proved no commit

**Found by** an independent test of replicas, on 5645dc8.

**How it showed.** One etcd disk had lost its log and its store's first two pages, one was old, and the third lagged. The group started without an acknowledged commit, which the damaged store still had.

**Cause.** How far a store had got was read only from the roots that its first two pages name.

**Fix.** If they name none, the file's first gigabyte is searched for roots, and the highest figure counts. The other two then wait for an operator unless they have that much.

**What can't be done.** A disk with no readable log and no root says as little as an empty one. Waiting whenever a log's end can't be read was weighed. But the other two disks look just the same when
one is old as when it was slow, so every lost disk in a power loss would need an operator, against the promise that one heals by itself.

**Test.** `a_store_without_its_first_pages_still_proves_what_an_old_disk_has_lost`.

**Cost.** If such a store also has a flipped bit in that very figure, the group waits for nothing.
