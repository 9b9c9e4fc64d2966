#!/usr/bin/python3
"""The purge of a fork says that its relatives and the follower were purged too, but the follower's copies of its parent and
siblings are not.

Promises D92 and D187. A guest is deleted from `shop`, which is then forked as `trial`, and renamed to `store` by a fork and a
drop. Both are copied whole to a follower, as forks from before the first `follow` are. No version that is kept has the guest.
`gc store --purge` succeeds, names `trial` as purged, and says that the follower was purged. The follower's `trial` keeps the
guest's bytes, and no collection frees so little.

Cause: a follower finds whole copies only by `homes_of_copies` (crates/history/src/purge.rs), which looks for this database's
name among another's origins, and so only for descendants. `purge_follower` (crates/cli/src/commands/gc.rs) does not pass on
the relatives that the source has found.

Control: there is no renaming, so the parent is purged.
"""

import os
import time
from pathlib import Path

from rig.by_url import follow, must, say, write
from rig.connections import SERIES
from rig.regions import caught_up, regions
from rig.script import CONTROL, TMP, need, verdict, wait_for

source, follower = (it.url for it in regions())
secret, name = os.urandom(40), "shop" if CONTROL else "store"
write(source, "shop", "CREATE TABLE guests(name, passport)")
must(source, "set", "shop", "secure_delete", "on")
others = SERIES % 80_000 + "INSERT INTO guests SELECT 'guest', randomblob(300) FROM q"
write(source, "shop", others, f"INSERT INTO guests VALUES ('Erika', x'{secret.hex()}')")
must(source, "gc", "shop")
write(source, "shop", "DELETE FROM guests WHERE name = 'Erika'", "INSERT INTO guests VALUES ('Max', 1)")
must(source, "gc", "shop")
must(source, "fork", "shop", "trial", "--same-tenant")
if not CONTROL:
    must(source, "fork", "shop", "store", "--same-tenant")
    must(source, "drop", "shop", "--forever", "--yes")

following = follow(source, follower, "--json")
need(caught_up(following), following.said())
must(source, "retention", "*", "2s")
time.sleep(4)
need(caught_up(following), following.said())
if not wait_for(lambda: say(source, "gc", name, "--purge").returncode == 0, 5, 1):
    verdict(False, "the purge has failed")
packs = [str(it.relative_to(TMP)) for it in Path(TMP).glob("*/packs/**/*.pack") if secret in it.read_bytes()]
verdict(bool(packs), f"after a purge that succeeded, the erased guest is in these packs: {packs}")
