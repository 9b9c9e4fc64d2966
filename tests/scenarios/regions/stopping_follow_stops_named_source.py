#!/usr/bin/python3
"""The end of `follow` stops the writes of a lone source, if `--from` is not letter for letter the address that it advertises.
And a `follow` that is stopped while its farewell can't arrive exits with 0, and says nothing.

Cause: the second process dialled the advertised address, which only a client that has met the server at the URL may use.
Control: `--from` has the advertised address, and the link stays up.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from rig.by_url import follow, serve
from rig.regions import caught_up, link_to, make, takes_writes
from rig.script import CONTROL, give_up, verdict


def problem(case):
    source, follower = serve("source-" + case), serve("follower-" + case)
    make(source, "shop")
    link = link_to(source)
    url = link.url if case == "cut" else source.url.replace("127.0.0.1", "localhost")
    following = follow(source.url if CONTROL else url, follower.url, "--json")
    caught_up(following) or give_up(following.said())
    link.cut()
    following.send_signal(signal.SIGKILL if case == "killed" else signal.SIGTERM)
    time.sleep(12)
    if case == "cut" and not CONTROL:
        return None if following.wait(40) != 0 and "could not be told" in following.said() else "it has not said so"
    if case == "stopped" and following.wait(40) != 0:
        return "it has failed: " + following.said()[-300:]
    return None if takes_writes(source, "20s") else f"the source has stopped since it was {case}"


problems = list(ThreadPoolExecutor(3).map(problem, ("stopped", "killed", "cut")))
verdict(any(problems), str(problems))
