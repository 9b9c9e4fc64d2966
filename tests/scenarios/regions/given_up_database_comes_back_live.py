#!/usr/bin/python3
"""After `recover --from BACKUP --only a` in a new cluster, `b` is listed as lost, and the operator gives it up with
`drop --forever`, as docs/recovery.md says. The backup never learns of that: it keeps `b` past its window for good, and the next
recovery from it brings `b` back live, in a new cluster and in this one.

Cause: the drop of a name that only a recovery has kept leaves a fence and no tombstone, since the cluster has no checkpoint of
that id. The backup takes a database with no record of a drop for one that is just missing (recovery/src/backup.rs, `keep`).

Control: `b` is recovered too, before it is dropped for good.
"""

import time

from rig.by_url import must, names, serve
from rig.processes import stop
from rig.regions import BACKUP, make, restored
from rig.script import CONTROL, verdict

first = serve("first")
for name in "ab":
    make(first, name)
must(first.url, "retention", "b", "3s")
must(first.url, "backup", "--to", BACKUP)
stop(first)
second = serve("second")
must(second.url, "recover", "--from", BACKUP, *([] if CONTROL else ["--only", "a"]))
must(second.url, "drop", "b", "--forever", "--yes")
for pause in 8, 1, 0:
    must(second.url, "backup", "--to", BACKUP)
    time.sleep(pause)
elsewhere = names(restored()[1].url)
must(second.url, "recover", "--from", BACKUP)
here = names(second.url)
verdict("b" in elsewhere + here, f"after b is dropped for good, a recovery gives {elsewhere}, and in its own cluster {here}")
