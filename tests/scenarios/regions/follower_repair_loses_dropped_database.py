#!/usr/bin/python3
"""A follower's copy is damaged, and the source drops that database (undoably). The operator mends the follower as
second-region.md says: `drop NAME --forever` there, "and it is copied afresh". It never is. `follow` reports no problem,
`promote` says "with every commit", and `undrop` finds nothing. Control: the source's drop comes after the repair. Promises:
D45, D99, D102. Cause: arrange.rs drop_whole takes any tombstone in the follower that is dated after the source's drop for an
erasure."""

import glob
import os

from rig.by_url import must, say, serve, write
from rig.processes import kill_tree
from rig.regions import regions, sync
from rig.script import CONTROL, TMP, give_up, verdict

source, follower = regions("shop")
write(source.url, "shop", "CREATE TABLE big AS SELECT randomblob(2000000)")
must(source.url, "gc", "shop")
sync(source, follower)
kill_tree(follower)
for pack in glob.glob(TMP + "/follower/packs/**/*.pack", recursive=True):
    os.remove(pack)
follower = serve("follower", follower.address)
CONTROL or must(source.url, "drop", "shop")
say(follower.url, "drop", "shop", "--forever", "--yes").returncode == 0 or give_up("the repair was refused")
CONTROL and must(source.url, "drop", "shop")
sync(source, follower)
print(must(follower.url, "promote"))
verdict(say(follower.url, "undrop", "shop").returncode != 0, "the dropped database did not survive the promotion")
