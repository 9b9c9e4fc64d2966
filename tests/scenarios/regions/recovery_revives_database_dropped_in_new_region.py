#!/usr/bin/python3
"""`promote --source-is-down` loses a commit that the backup has. The new region drops that database and is backed up to the
same place, which warns of two histories. `recover --from` asks nothing, exits with 0, and brings the old region's back live.
Control: no commit is lost. Promises: D43, D45, second-region.md ("`recover --from` gives the new one's", or else two
histories). Cause: a drop is no write, so the old twin "includes" the new, and its state wins although it is retired and was
last seen before the drop."""

from rig.by_url import must, names, say
from rig.processes import kill_tree
from rig.regions import BACKUP, make, regions, restored, sync
from rig.script import CONTROL, verdict

source, follower = regions("shop")
sync(source, follower)
CONTROL or make(source, "shop", 2)
must(source.url, "backup", "--to", BACKUP)
kill_tree(source)
must(follower.url, "promote", "--source-is-down", "--accept-two-histories")
must(follower.url, "drop", "shop")
say(follower.url, "backup", "--to", BACKUP)
done, fresh = restored()
verdict(done.returncode == 0 and "shop" in names(fresh.url), "a dropped database has come back live")
