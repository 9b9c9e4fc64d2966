#!/usr/bin/python3
"""A source is fenced under 5645dc8 and then upgraded. It loses its commit store, and after `recover` acknowledges
commits beside the promoted follower. Control: fenced under this release. Promises: D99, second-region.md ("stays the same
source, with ... any fence"). Cause: store_ties runs only when the ties are changed, never at a start or an upgrade."""

import time

from rig.by_url import elsewhere, must, serve
from rig.processes import stop
from rig.regions import lose, make, sync
from rig.script import give_up, verdict
from rig.stored import stored

ADDRESS = "127.0.0.1:7601"


def fence():
    source, follower = serve("source", ADDRESS), serve("follower", "127.0.0.1:7602")
    make(source, "shop")
    must(source.url, "gc", "shop")
    sync(source, follower)
    must(follower.url, "promote")
    stop(source), stop(follower)


stored(fence, "source")
source = serve("source", ADDRESS)
isinstance(elsewhere(source.url, "shop", "INSERT INTO t VALUES (2)"), str) or give_up("it is not fenced")
time.sleep(45)
source = lose(source, "source")
must(source.url, "recover", "--yes")
verdict(elsewhere(source.url, "shop", "INSERT INTO t VALUES (2)") == [], "both regions acknowledge commits")
