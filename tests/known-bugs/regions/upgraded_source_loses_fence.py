#!/usr/bin/python3
"""A source is fenced under 5645dc8 (PREVIOUS) and then upgraded. It loses its commit store, and after `recover` acknowledges
commits beside the promoted follower. Control: fenced under this release. Promises: D99, second-region.md ("stays the same
source, with ... any fence"). Cause: store_ties runs only when the ties are changed, never at a start or an upgrade."""

import time

import lib
from lib import CONTROL, elsewhere, give_up, lose, must, previous, regions, serve, stop, sync, using, verdict

with using(lib.BIN if CONTROL else previous()):
    source, follower = regions("shop")
    must(source.url, "gc", "shop")
    sync(source, follower)
    must(follower.url, "promote")
    stop(source)
source = serve("source", source.address)
isinstance(elsewhere(source.url, "shop", "INSERT INTO t VALUES (2)"), str) or give_up("it is not fenced")
time.sleep(45)
source = lose(source, "source")
must(source.url, "recover", "--yes")
verdict(elsewhere(source.url, "shop", "INSERT INTO t VALUES (2)") == [], "both regions acknowledge commits")
