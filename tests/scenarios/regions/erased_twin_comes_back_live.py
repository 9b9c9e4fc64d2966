#!/usr/bin/python3
"""A database is deleted for good while an earlier copy of it is among the dropped ones. After a promotion, a complete backup to
the same place still has it as live, and a recovery brings it back so.

Cause: `follow` copies no tombstone whose name and date of creation a dropped database still has
(recovery/src/region/remains.rs, `copy_absences`). The dropped copy is older than the backup's live one, so it does not end that
(recovery/src/twins.rs).

Control: the backup comes from the cluster in which it was deleted.
"""

from rig.by_url import must, names, pf, serve
from rig.programs import free_address
from rig.regions import BACKUP, regions, restored, state, sync
from rig.script import CONTROL, give_up, verdict


def promoted(source, folder):
    follower = serve(folder, free_address())
    sync(source, follower)
    must(follower.url, "promote")
    return follower


first, _ = regions("shop")
must(first.url, "drop", "shop")
must(first.url, "backup", "--to", BACKUP)
second = promoted(first, "second")
must(second.url, "undrop", "shop")
must(second.url, "backup", "--to", BACKUP)
_, third = restored()
# It fails only to say that the earlier copy is left.
pf(third.url, "drop", "shop", "--forever", "--yes")
not names(third.url) or give_up("it was not deleted")
must((third if CONTROL else promoted(third, "fourth")).url, "backup", "--to", BACKUP)
live, _ = state(restored()[1])
verdict(bool(live), f"after a drop for good and a complete backup, a recovery makes these live: {live}")
