#!/usr/bin/python3
"""A lone source stalls for 8.5 s, and `follow` is killed in the last half second of that. The source then takes no writes until
an operator gives their word, though "a `follow` that is stopped or killed stops nothing".

Cause: a farewell counted only after a sign that was known to have been sent in the last 7.5 s, and the one that had lain unread
was older. The end of a term counts whenever it comes.

Control: the stall is 4 s.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from rig.by_url import elsewhere, follow, serve
from rig.programs import free_address
from rig.regions import caught_up, make
from rig.script import CONTROL, give_up, verdict

sources, followings = [serve(f"source{it}", free_address()) for it in range(4)], []
for number, source in enumerate(sources):
    make(source, "shop")
    followings.append(follow(source.url, serve(f"follower{number}", free_address()).url, "--json"))
    caught_up(followings[-1]) or give_up(followings[-1].said())
time.sleep(1)


def stall(source, following):
    """It goes by the clock, so that no delays add up. A stall of 10 s rightly stops a source."""
    began, length = time.monotonic(), 4 if CONTROL else 8.5
    source.send_signal(signal.SIGSTOP)
    for process, number, moment in (following, signal.SIGKILL, length - 0.5), (source, signal.SIGCONT, length):
        time.sleep(max(0, began + moment - time.monotonic()))
        process.send_signal(number)
    return time.monotonic() - began


pool = ThreadPoolExecutor(4)
longest = max(pool.map(stall, sources, followings))
time.sleep(14)
answers = list(pool.map(lambda it: elsewhere(it.url, "shop", "INSERT INTO t VALUES (2)"), sources))
verdict(any(answers), f"14 s after a stall of {longest:.1f} s the sources answer a write with {answers}")
