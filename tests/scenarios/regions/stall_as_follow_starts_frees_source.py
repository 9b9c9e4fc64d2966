#!/usr/bin/python3
"""A source stalls for 3 s and loses its link just as `follow` starts. It never stops, but `follow` attests that it has.

Cause: a server answered a sign before it had stored that it expects more (journal/terms.md). Each of several pairs of regions has
the fault at another moment. Control: it comes 3 s after the start.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from rig.by_url import follow, pf, serve
from rig.regions import link_to, make, sync, takes_writes
from rig.script import CONTROL, give_up, verdict, wait_for


def has_two_histories(number):
    source, follower = serve(f"source{number}"), serve(f"follower{number}")
    make(source, "shop")
    sync(source, follower)
    link = link_to(source)
    follow(link.url, follower.url)
    wait_for(lambda: link.sent, 40, 0.002) or give_up("`follow` does not start")
    time.sleep(3 if CONTROL else 0.03 + 0.04 * number)
    source.send_signal(signal.SIGSTOP)
    link.cut()
    time.sleep(3)
    source.send_signal(signal.SIGCONT)
    done = pf(follower.url, "promote", "--source-is-down")
    done.returncode == 0 or not CONTROL and "--accept-two-histories" in done.stderr or give_up(done.stderr)
    return done.returncode == 0 and takes_writes(source)


forked = list(ThreadPoolExecutor(6).map(has_two_histories, range(6)))
verdict(any(forked), f"whether the source acknowledges a commit after the promotion: {forked}")
