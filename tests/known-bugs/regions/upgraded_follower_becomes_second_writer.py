#!/usr/bin/python3
"""Two regions of 5645dc8 (PREVIOUS) are upgraded in turn while `follow` (already of this release) keeps running. The follower
then loses its commit store. `recover`, which second-region.md now prescribes there, exits with 0 and makes it a second writer.
Control: `follow` is restarted after the upgrade. Promise: D98. Cause: only a change of the ties, as at the start of `follow`,
stores them."""

import time

from lib import (
    CONTROL,
    caught_up,
    elsewhere,
    follow,
    give_up,
    lose,
    make,
    previous,
    regions,
    say,
    serve,
    stop,
    sync,
    using,
    verdict,
)

with using(previous()):
    source, follower = regions("shop")
following = follow(source.url, follower.url, "--json")
caught_up(following) or give_up(following.said())
stop(follower)
follower = serve("follower", follower.address)
stop(source)
source = serve("source", source.address)
make(source, "shop", 2)
time.sleep(70)
caught_up(following) or give_up(following.said())
CONTROL and sync(source, follower)
follower = lose(follower, "follower")
say(follower.url, "recover", "--yes")
answers = [elsewhere(it.url, "shop", "INSERT INTO t VALUES (4)") for it in (source, follower)]
verdict(answers == [[], []], f"both regions acknowledge commits: {answers}")
