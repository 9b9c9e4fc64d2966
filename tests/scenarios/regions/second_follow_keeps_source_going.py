#!/usr/bin/python3
"""Of two `follow`s, one reaches only the source, and the other only the follower. The second attests that the source has stopped,
while the first keeps it going. Each has the term in one of two pairs of regions.

Cause: the source heeded any `follow`, and the follower knew only of those that reached it (journal/terms.md).
Control: both reach only the follower.
"""

from concurrent.futures import ThreadPoolExecutor

from rig.by_url import follow, pf, serve
from rig.regions import caught_up, link_to, make, takes_writes
from rig.script import CONTROL, give_up, verdict


def has_two_histories(number):
    source, follower = serve(f"source{number}"), serve(f"follower{number}")
    make(source, "shop")
    links = [(link_to(source), link_to(follower)) for _ in range(2)]
    for east, west in links:
        following = follow(east.url, west.url, "--json")
        caught_up(following) or give_up(following.said())
    links[1 - number][0 if CONTROL else 1].cut()
    links[number][0].cut()
    done = pf(follower.url, "promote", "--source-is-down", "--from", links[number][0].url)
    done.returncode == 0 or not CONTROL and "--accept-two-histories" in done.stderr or give_up(done.stderr)
    return done.returncode == 0 and takes_writes(source)


forked = list(ThreadPoolExecutor(2).map(has_two_histories, range(2)))
verdict(any(forked), f"whether the source acknowledges a commit after the promotion: {forked}")
