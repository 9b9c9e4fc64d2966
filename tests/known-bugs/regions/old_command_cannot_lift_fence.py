#!/usr/bin/python3
"""With upgraded servers, the previous release's `pagefold promote --forget-follower` must lift a source's fence."""

from lib import BIN, CONTROL, must, previous, regions, say, sync, using, verdict

source, follower = regions("shop")
with using(BIN if CONTROL else previous()):
    sync(source, follower)
    must(follower.url, "promote")
    verdict(say(source.url, "promote", "--forget-follower").returncode != 0, "the fence cannot be lifted")
