#!/usr/bin/python3
"""After a recovery from a damaged backup has brought nothing back, one from a sound backup fails too. The database comes back
as NAME.recovered-ID, its own name gives I/O errors, and every `backup` of the new cluster fails.

It takes another id in the second backup: the name was made again, or, for every database at once, a follower was promoted.

Cause: the first run lists the name as lost under its backup's id (recovery/src/recover/mod.rs, `keep_name`). Nothing takes
that back, and it counts as "another has its name", though the cluster has never had that id.

Control: the damaged backup is not tried.
"""

import glob
import os

from rig.by_url import elsewhere, must, say, serve
from rig.regions import BACKUP, make, regions, sync
from rig.script import CONTROL, verdict

source, follower = regions("shop")
must(source.url, "backup", "--to", BACKUP + "-east")
sync(source, follower)
must(follower.url, "promote")
make(follower, "shop", 10)
must(follower.url, "backup", "--to", BACKUP + "-west")
for pack in glob.glob(BACKUP + "-east/**/*.pack", recursive=True):
    os.unlink(pack)

fresh = serve("fresh")
if not CONTROL:
    say(fresh.url, "recover", "--from", BACKUP + "-east")
done = say(fresh.url, "recover", "--from", BACKUP + "-west")
found = elsewhere(fresh.url, "shop", "SELECT sum(a) FROM t")
verdict(done.returncode != 0 or found != [[11]], f"the recovery exits with {done.returncode}, and shop gives {found}")
