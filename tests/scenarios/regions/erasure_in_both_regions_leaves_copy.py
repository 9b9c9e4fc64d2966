#!/usr/bin/python3
"""A follower that has a dropped copy loses its commit store, and is mended as second-region.md says. Later the database is
erased in both regions, with status 0 each time. Its packs stay in the follower, and after a promotion `recover` and `undrop`
bring all its rows back. Promise: D45, recovery.md's "It fails if another dropped database of that name is left". Cause: the
lost copy has no name, so it can't be dropped, and b11bbaa3's check for a lost database of the name (dropped.rs unless_lost) has
no effect in a follower."""

import os

from rig.by_url import must, say
from rig.regions import lose, regions, state, sync
from rig.script import CONTROL, TMP, verdict

source, follower = regions("shop", "other")
must(source.url, "drop", "shop")
sync(source, follower)
if not CONTROL:
    follower = lose(follower, "follower")
    if os.path.exists(TMP + "/follower/packs/regions"):
        say(follower.url, "recover", "--yes")
        for name in "shop", "other":
            say(follower.url, "drop", name, "--forever", "--yes")
    else:  # 5645dc8
        must(source.url, "promote", "--forget-follower")
    sync(source, follower)
erased = [say(it.url, "drop", "shop", "--forever", "--yes").returncode for it in (source, follower)] == [0, 0]
must(follower.url, "promote")
say(follower.url, "recover", "--yes")
say(follower.url, "undrop", "shop")
verdict(erased and state(follower)[0].get("shop") == [[1]], "a database that was erased in both regions is back")
