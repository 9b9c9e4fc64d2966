#!/usr/bin/python3
"""After a recovery from a damaged backup has failed, a dry run from a sound one says "shop is not recovered", though it would be.

Cause: `survey_and_recover` (recovery/src/recover/mod.rs) looks whether the names have yielded, and in a dry run none has.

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
must(follower.url, "backup", "--to", BACKUP + "-west")
for pack in glob.glob(BACKUP + "-east/**/*.pack", recursive=True):
    os.unlink(pack)

url = serve("fresh").url
if not CONTROL:
    say(url, "recover", "--from", BACKUP + "-east")
dry, real = (say(url, "recover", "--from", BACKUP + "-west", *more).returncode for more in (["--dry-run"], []))
verdict(dry != real, f"the dry run exits with {dry}, and the recovery with {real}")
