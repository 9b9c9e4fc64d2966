#!/usr/bin/python3
"""second-region.md: "To erase data, run `drop --forever` in both regions." If a minute passes between the two, the follower's
fails with "the last database named shop is deleted already, and `undrop` can bring back an earlier one". There has only ever
been one. Control: no minute passes. Cause: drop.rs takes the source's entry, which `follow` has copied into the follower's log
of actions, for an erasure in this cluster."""

from rig.by_url import follow, must, names, say
from rig.regions import caught_up, regions
from rig.script import CONTROL, give_up, verdict, wait_for

source, follower = regions("shop")
caught_up(follow(source.url, follower.url, "--json")) or give_up("no copy")
must(source.url, "drop", "shop", "--forever", "--yes")
wait_for(lambda: names(follower.url, "--dropped")) or give_up("the drop was not followed")
CONTROL or wait_for(lambda: "for good" in must(follower.url, "log", "--cluster"), 150) or give_up("the log was not copied")
verdict(say(follower.url, "drop", "shop", "--forever", "--yes").returncode != 0, "the manual's erasure fails in the follower")
