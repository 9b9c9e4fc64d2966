#!/usr/bin/python3
"""After `recover --from BACKUP --only shop` and then the rest, a purge of `shop` succeeds and leaves an erased row in the packs
of its fork.

Promises D92 and D187. A guest is deleted from `shop`, which is then forked. The fork never has the row in its newest version,
so the manual does not ask to purge it, and before the recovery the parent's purge covers it. Afterwards the fork has a copy
of the parent's packs that nothing links to the parent. The purge names no relative, and no collection frees so little. One
whole recovery does the same, if the backup is of a promoted follower that had copied the fork whole.

Cause: `families` (crates/recovery/src/recover/mod.rs) shares packs only within one run and one group. `relatives_of`
(crates/server/src/admin/storage.rs) looks for such copies only if the database `was_mirrored`, and not if it was recovered.

Control: one run recovers both.
"""

import os
import time
from pathlib import Path

from rig.by_url import must, say, serve, write
from rig.connections import SERIES
from rig.regions import BACKUP
from rig.script import CONTROL, TMP, verdict

old, secret = serve("old").url, os.urandom(40)
write(old, "shop", "CREATE TABLE guests(name, passport)")
must(old, "set", "shop", "secure_delete", "on")
others = SERIES % 80_000 + "INSERT INTO guests SELECT 'guest', randomblob(300) FROM q"
write(old, "shop", others, f"INSERT INTO guests VALUES ('Erika', x'{secret.hex()}')")
must(old, "gc", "shop")
write(old, "shop", "DELETE FROM guests WHERE name = 'Erika'", "INSERT INTO guests VALUES ('Max', 1)")
must(old, "gc", "shop")
must(old, "fork", "shop", "trial", "--same-tenant")
must(old, "backup", "--to", BACKUP)

new = serve("new").url
if not CONTROL:
    must(new, "recover", "--from", BACKUP, "--only", "shop")
must(new, "recover", "--from", BACKUP)
must(new, "retention", "*", "2s")
time.sleep(4)
if say(new, "gc", "shop", "--purge").returncode:
    verdict(False, "the purge has failed")
packs = [str(it.relative_to(TMP)) for it in Path(TMP).glob("new/packs/**/*.pack") if secret in it.read_bytes()]
verdict(bool(packs), f"after a purge that succeeded, the erased guest is in these packs: {packs}")
