#!/usr/bin/python3
"""Just after `promote --source-is-down`, `recover --from` the source's backup fails for a database of which the follower has
every commit: "the cluster has shop, but not all that the source has". With `--history last` it makes a needless second copy.
Control: `gc` first. Promise: D42. Likely cause: plan_beside compares with the surveyed checkpoint, which lacks the commits that
are still in the follower's log."""

from rig.by_url import must, say
from rig.processes import kill_tree
from rig.regions import BACKUP, regions, sync
from rig.script import CONTROL, verdict

source, follower = regions("shop")
sync(source, follower)
must(source.url, "backup", "--to", BACKUP)
kill_tree(source)
must(follower.url, "promote", "--source-is-down", "--accept-two-histories")
CONTROL and must(follower.url, "gc", "shop")
verdict(say(follower.url, "recover", "--from", BACKUP).returncode != 0, "it fails, though nothing is missing")
