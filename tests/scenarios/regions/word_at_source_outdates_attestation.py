#!/usr/bin/python3
"""`follow` loses the source. An operator tells the source that its follower was not promoted, which is true. The follower is then
promoted on the attestation, with no word, and both regions acknowledge commits.

In one pair of regions the operator's command reaches the follower, and must then work. In the other it does not, and must ask for
--accept-two-histories. Cause: the follower never heard of that word (journal/terms.md). Control: it is not given.
"""

from concurrent.futures import ThreadPoolExecutor

from rig.by_url import follow, must, pf, serve
from rig.regions import caught_up, link_to, make, takes_writes
from rig.script import CONTROL, give_up, verdict, wait_for

WORD = "promote", "--follower-was-not-promoted"


def problem(reaches_follower):
    source, follower = serve(f"source{reaches_follower}"), serve(f"follower{reaches_follower}")
    make(source, "shop")
    east, west = link_to(source), link_to(follower)
    following = follow(east.url, west.url, "--json")
    caught_up(following) or give_up(following.said())
    east.cut()
    wait_for(lambda: pf(source.url, "status").returncode != 0, 40) or give_up("the source does not stop")
    if not CONTROL:
        reaches_follower or west.cut()
        told = pf(source.url, *WORD)
        west.mend()
        if told.returncode != 0 and (reaches_follower or "--accept-two-histories" not in told.stderr):
            return "the word is refused: " + told.stderr
    is_promoted = pf(follower.url, "promote", "--source-is-down").returncode == 0
    if is_promoted and takes_writes(source):
        return "both regions acknowledge commits"
    if not CONTROL and not reaches_follower:
        west.cut()
        must(source.url, *WORD, "--accept-two-histories")
    return None if CONTROL or takes_writes(source, "20s") else "the source stays stopped after the word"


problems = list(ThreadPoolExecutor(2).map(problem, (True, False)))
verdict(any(problems), str(problems))
