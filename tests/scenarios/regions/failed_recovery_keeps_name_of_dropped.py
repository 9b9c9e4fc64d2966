#!/usr/bin/python3
"""After a recovery from a damaged backup has failed, a database that the sound backup has as dropped stays listed as lost.

`recover` and every `backup` then fail, and so does `undrop`, which advises `recover`.

Cause: an `expected` name yields only in `take_name` (server/src/recovery/mod.rs), which a dropped database never reaches.

Control: the damaged backup is not tried.
"""

import glob
import os

from rig.by_url import must, say, serve
from rig.regions import BACKUP, regions, sync
from rig.script import CONTROL, verdict

source, follower = regions("shop")
must(source.url, "backup", "--to", BACKUP + "-east")
sync(source, follower)
must(follower.url, "promote")
must(follower.url, "drop", "shop")
must(follower.url, "backup", "--to", BACKUP + "-west")
for pack in glob.glob(BACKUP + "-east/**/*.pack", recursive=True):
    os.unlink(pack)

url = serve("fresh").url
if not CONTROL:
    say(url, "recover", "--from", BACKUP + "-east")
STEPS = ("recover", "--from", BACKUP + "-west"), ("backup", "--to", BACKUP), ("undrop", "shop")
codes = {step[0]: say(url, *step).returncode for step in STEPS}
verdict(any(codes.values()), f"the commands exit with {codes}")
