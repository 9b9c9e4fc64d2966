#!/usr/bin/python3
"""A follower that loses its commit store can never follow or be promoted again while one of its databases has a hold.

`recover` refuses in a follower, and `drop --forever` refuses a held database. So the lost copy kept its name, `follow` never
copied it again, and `promote` refused for all databases. Control: there is no hold.
"""

import time

from rig.by_url import elsewhere, follow, must, names, say
from rig.processes import stop
from rig.regions import caught_up, lose, regions
from rig.script import CONTROL, need, verdict

source, follower = regions("shop", "wiki")
if not CONTROL:
    must(source.url, "hold", "shop", "--until", "+90d")
following = follow(source.url, follower.url, "--json")
need(caught_up(following), following.said())
time.sleep(2)
stop(following)

follower = lose(follower, "follower")
say(follower.url, "recover", "--yes")
for name in "shop", "wiki":
    say(follower.url, "drop", name, "--forever", "--yes")
following = follow(source.url, follower.url, "--json")
caught_up(following)
promoted = say(follower.url, "promote").returncode == 0
if not CONTROL and promoted and say(follower.url, "drop", "shop", "--forever", "--yes").returncode == 0:
    verdict(True, "the hold is lost")
if promoted and (say(follower.url, "recover", "--yes").returncode or names(follower.url) != ["shop", "wiki"]):
    verdict(True, "a recovery finds the lost copy")
rows = elsewhere(follower.url, "shop", "SELECT a FROM t")
verdict(not promoted or rows != [[1]], f"after the manual's repair, promoted: {promoted}; shop gives {rows}")
