#!/usr/bin/python3
"""The first of two `follow`s loses the source, and the other gets SIGTERM a second later.
It must leave the source running, or fail.

See journal/bugs/stopped-standby-leaves-source-stopping.md. Control: the signal comes once it has taken over.
"""

import signal
import time

from rig.by_url import follow
from rig.regions import caught_up, link_to, regions, takes_writes
from rig.script import CONTROL, give_up, verdict, wait_for

source, follower = regions("shop")
link = link_to(source)
for url in link.url, source.url:
    following = follow(url, follower.url, "--json")
    caught_up(following) or give_up(following.said())
link.cut()
time.sleep(7 if CONTROL else 1)
following.send_signal(signal.SIGTERM)
code = following.wait(40)
time.sleep(13)
is_running = wait_for(lambda: takes_writes(source), 5)
verdict(code == 0 and not is_running, f"`follow` has exited with {code}, and the source takes writes: {is_running}")
