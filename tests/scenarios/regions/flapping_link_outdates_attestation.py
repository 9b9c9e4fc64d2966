#!/usr/bin/python3
"""The link between the regions comes back for a moment while `promote --source-is-down` is held up before its write. `follow`
tells the source to go on, and both regions acknowledge commits.

Cause: the write did not depend on the attestation that had been read (journal/terms.md). Control: the link stays down.
"""

import signal
import time

from rig.by_url import follow, pf, spawn
from rig.regions import caught_up, link_to, regions, takes_writes
from rig.script import CONTROL, give_up, verdict, wait_for

source, follower = regions("shop")
link, terminal = link_to(source), link_to(follower, delay=0.2)
following = follow(link.url, follower.url, "--json")
caught_up(following) or give_up(following.said())
link.cut()
promote = spawn(terminal.url, "promote", "--source-is-down")
wait_for(lambda: "is not fenced" in promote.said(), 60, 0.005) or give_up(promote.said())
promote.send_signal(signal.SIGSTOP)
if not CONTROL:
    link.mend()
    wait_for(lambda: pf(source.url, "status").returncode == 0, 20)
    time.sleep(0.5)
    link.cut()
promote.send_signal(signal.SIGCONT)
if promote.wait(60) != 0:
    not CONTROL and "nothing is promoted" in promote.said() or give_up("no clear refusal: " + promote.said())
verdict(takes_writes(source) and takes_writes(follower), "both regions acknowledge commits")
