#!/usr/bin/python3
"""A `follow` of the previous release runs beside one of this release, whose link fails. The old one must not keep the source
going, or free it by its end, once the new one has attested that the source has stopped. Nor may the old `promote` on the source.

Cause: an attestation bound nobody (journal/terms.md). Control: the second `follow` is of this release.
"""

import time

from rig.by_url import follow, say
from rig.processes import stop
from rig.programs import previous, using
from rig.regions import caught_up, link_to, regions, takes_writes
from rig.script import BIN, CONTROL, give_up, verdict

source, follower = regions("shop")
links, slow = (link_to(source), link_to(source)), link_to(follower)
with using(BIN if CONTROL else previous()):
    second = follow(links[1].url, slow.url, "--json")
caught_up(second) or give_up(second.said())
first = follow(links[0].url, follower.url, "--json")
caught_up(first) or give_up(first.said())
links[0].cut()
slow.cut()
time.sleep(12)
stop(second)
links[1].cut()
if not CONTROL:
    with using(previous()):
        say(source.url, "promote", "--follower-was-not-promoted")
done = say(follower.url, "promote", "--source-is-down")
done.returncode == 0 or "--accept-two-histories" in done.stderr or give_up("no clear refusal: " + done.stderr)
verdict(done.returncode == 0 and takes_writes(source), "both regions acknowledge commits")
