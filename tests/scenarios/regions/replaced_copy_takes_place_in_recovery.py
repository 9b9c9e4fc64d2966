#!/usr/bin/python3
"""`recover --history last` succeeds, but leaves a live database's name free, so an application gets an empty one.

The follower has once copied the database afresh, and a forced promotion has lost a commit that the backup has. So `recover
--from` asks for a choice of two histories. Run again with that, as it says, it brings the database back as
`shop.recovered-ID`, and exits with 0.

Cause: the copy that was replaced is a dropped twin (recovery/src/region/arrange.rs, `seed`), which the first run brings back.
The second takes that for the database (recovery/src/twins.rs, `join`: `own.of(first)`), and puts the real one beside it.

Control: the first run has `--history last`.
"""

import time

from rig.by_url import elsewhere, must, names, say, serve
from rig.processes import kill_tree
from rig.regions import BACKUP, make, regions, sync
from rig.script import CONTROL, give_up, verdict

source, follower = regions("shop")
sync(source, follower)
make(source, "shop", 2)
make(source, "shop", 4)
must(source.url, "retention", "shop", "1s")
time.sleep(2)
must(source.url, "gc", "shop")
must(source.url, "retention", "shop", "30d")
sync(source, follower)
make(source, "shop", 8)
must(source.url, "backup", "--to", BACKUP)
kill_tree(source)
must(follower.url, "promote", "--source-is-down", "--accept-two-histories")
make(follower, "shop", 16)
must(follower.url, "backup", "--to", BACKUP)
url = serve("fresh").url
if not CONTROL and "2 histories" not in say(url, "recover", "--from", BACKUP).stderr:
    give_up("there was nothing to choose")
done, live = say(url, "recover", "--from", BACKUP, "--history", "last"), names(url)
found = elsewhere(url, "shop", "CREATE TABLE IF NOT EXISTS t(a)", "SELECT sum(a) FROM t")
verdict(found != [[23]], f"recover exits with {done.returncode}, the cluster has {live}, and shop's sum of 23 is {found}")
