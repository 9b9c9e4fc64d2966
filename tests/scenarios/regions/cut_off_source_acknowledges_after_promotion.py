#!/usr/bin/python3
"""A source is only cut off from the second region, which is promoted with `--source-is-down`. Both then acknowledge commits.
Control: it is not cut off. Cause: it sees just what it would if the second region were lost (journal/second-region.md)."""

from rig.by_url import elsewhere, follow, must
from rig.network import cut_off, heal
from rig.processes import kill_tree
from rig.regions import caught_up, regions
from rig.script import CONTROL, give_up, verdict

source, follower = regions("shop")
following = follow(source.url, follower.url, "--json")
caught_up(following) or give_up(following.said())
CONTROL or cut_off(source.address)
must(follower.url, "promote", "--source-is-down")
# Only the source's own applications reach it from here on.
kill_tree(following)
CONTROL or heal()
answers = [elsewhere(it.url, "shop", "INSERT INTO t VALUES (2)") for it in (source, follower)]
verdict(answers == [[], []], f"both regions acknowledge commits: {answers}")
