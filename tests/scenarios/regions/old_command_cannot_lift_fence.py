#!/usr/bin/python3
"""With upgraded servers, the previous release's `pagefold promote --forget-follower` must lift a source's fence."""

from rig.by_url import must, say
from rig.programs import previous, using
from rig.regions import regions, sync
from rig.script import BIN, CONTROL, verdict

source, follower = regions("shop")
with using(BIN if CONTROL else previous()):
    sync(source, follower)
    must(follower.url, "promote")
    verdict(say(source.url, "promote", "--forget-follower").returncode != 0, "the fence cannot be lifted")
