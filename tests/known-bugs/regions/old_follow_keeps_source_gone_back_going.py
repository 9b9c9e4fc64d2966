#!/usr/bin/python3
"""A lone source is upgraded, and goes back to the previous release from a copy of its folder.
The `follow` that holds the term never reaches it again, and attests that it has stopped, while an old one keeps it going.
Both regions take commits, with no word.

Cause: the source has lost the term, and that `follow` does not outdate it. Control: all are of this release.
"""

import shutil
import time

from rig.by_url import follow, say, serve
from rig.processes import stop
from rig.programs import previous, using
from rig.regions import caught_up, link_to, regions, sync, takes_writes
from rig.script import BIN, CONTROL, TMP, give_up, need, verdict, wait_for

with using(previous()):
    source, follower = regions("shop")
    sync(source, follower)
stop(source)
stop(follower)
shutil.copytree(TMP + "/source", TMP + "/saved")
source, follower = serve("source", source.address), serve("follower", follower.address)
links = [(link_to(source), link_to(follower)) for _ in range(2)]
for (east, west), release in zip(links, (BIN, BIN if CONTROL else previous()), strict=True):
    with using(release):
        following = follow(east.url, west.url, "--json")
    caught_up(following) or give_up(following.said())
for east, _ in links:
    east.cut()
stop(source)
if not CONTROL:
    shutil.rmtree(TMP + "/source")
    shutil.move(TMP + "/saved", TMP + "/source")
with using(BIN if CONTROL else previous()):
    source = serve("source", source.address)
links[1][0].mend()
time.sleep(3)
need(wait_for(lambda: takes_writes(source), 20), "the source takes no writes")
links[1][1].cut()
done = say(follower.url, "promote", "--source-is-down", "--from", links[0][0].url)
done.returncode == 0 or "--accept-two-histories" in done.stderr or give_up("no clear refusal")
verdict(done.returncode == 0 and takes_writes(follower) and takes_writes(source), "whether both regions acknowledge commits")
