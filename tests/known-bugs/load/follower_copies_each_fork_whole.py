#!/usr/bin/python3
"""Each plain `fork` of a database with deleted rows is copied whole to the follower, though a fork should copy no page there.

Cause: the fork's parent is the working fork that clears it (cli/src/commands/fork.rs), which no follower has. So `follow`
(recovery/src/region/arrange.rs) finds no copy to fork from.

Control: the forks are made with `--same-tenant`.
"""

import glob
import os
import time

from rig.by_url import elsewhere, follow, must, pf, serve, write
from rig.script import CONTROL, TMP, give_up, verdict, wait_for

source, follower = serve("east").url, serve("west").url
following = follow(source, follower)
write(
    source,
    "shop",
    "PRAGMA secure_delete = OFF",
    "CREATE TABLE t(x)",
    """INSERT INTO t WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 100000)
        SELECT randomblob(300) FROM c""",
    "DELETE FROM t WHERE rowid = 5",
)
wait_for(lambda: elsewhere(follower, "shop", "SELECT count(*) FROM t") == [[99999]]) or give_up(following.said())
for number in range(5):
    must(source, "fork", "shop", f"trial{number}", *["--same-tenant"] * CONTROL)
    wait_for(lambda number=number: f"trial{number}" in pf(follower, "list").stdout) or give_up(following.said())
time.sleep(3)
east, west = (
    sum(map(os.path.getsize, glob.glob(f"{TMP}/{it}/packs/**/*.pack", recursive=True))) // 10**6 for it in ("east", "west")
)
verdict(west > 2 * east, f"after five forks the source has {east} MB of packs, and the follower {west}")
