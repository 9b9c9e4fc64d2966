#!/usr/bin/python3
"""With upgraded servers, the `pagefold promote --forget-follower` of 5645dc8 (PREVIOUS) is refused on a fenced source.
upgrades.md says that those commands work, and to upgrade servers first. Cause: ties.rs after_checked refuses on purpose, but no
document says so."""

import lib
from lib import CONTROL, must, previous, regions, say, sync, using, verdict

source, follower = regions("shop")
with using(lib.BIN if CONTROL else previous()):
    sync(source, follower)
    must(follower.url, "promote")
    verdict(say(source.url, "promote", "--forget-follower").returncode != 0, "the fence cannot be lifted")
