#!/usr/bin/python3
"""The link fails for 12 s, and `follow` gets SIGTERM 6 s into that. It must leave the source running, or fail.

See journal/bugs/late-farewell-leaves-source-stopped.md. Control: the link is back after 7 s.
"""

import time

from rig.by_url import follow, say
from rig.regions import caught_up, link_to, regions, takes_writes
from rig.script import CONTROL, give_up, verdict, wait_for

source, follower = regions("shop")
link = link_to(source)
following = follow(link.url, follower.url, "--json")
caught_up(following) or give_up(following.said())
link.cut()
time.sleep(6)
following.terminate()
time.sleep(1 if CONTROL else 6)
link.mend()
code = following.wait(40)
time.sleep(5)
is_running = wait_for(lambda: takes_writes(source), 10)
say(source.url, "status")
verdict(code == 0 and not is_running, f"`follow` has exited with {code}, and the source takes writes: {is_running}")
