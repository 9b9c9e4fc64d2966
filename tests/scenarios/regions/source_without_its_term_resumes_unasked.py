#!/usr/bin/python3
"""The regions are cut apart, and the source loses its newest term with its commit store. An operator tells it, truly, that the
follower was not promoted. That or the promotion after it must ask for --accept-two-histories.

In one pair the store is put back from a copy made while no `follow` ran. In the other it is lost and recovered, and the command
is the previous release's.

See journal/bugs/source-without-its-term-resumes-unasked.md. Control: the store is kept.
"""

import shutil

from rig.by_url import follow, say, serve
from rig.processes import kill, stop
from rig.programs import free_address, previous, using
from rig.regions import caught_up, link_to, make, takes_writes
from rig.script import BIN, CONTROL, TMP, give_up, verdict, wait_for


def has_two_histories(case):
    source, follower = serve(case, free_address()), serve("follower-" + case)
    make(source, "shop")
    east, west, store = link_to(source), link_to(follower), f"{TMP}/{case}/commits"
    following = follow(east.url, west.url, "--json")
    caught_up(following) or give_up(following.said())
    stop(following)
    east.cut()
    stop(source)
    shutil.copytree(store, store + ".saved")
    source = serve(case, source.address)
    east.mend()
    following = follow(east.url, west.url, "--json")
    caught_up(following) or give_up(following.said())
    east.cut()
    kill(source)
    if not CONTROL:
        shutil.rmtree(store)
        case == "put-back" and shutil.move(store + ".saved", store)
    source = serve(case, source.address)
    say(source.url, "recover", "--yes")
    west.cut()
    with using(BIN if case == "put-back" else previous()):
        say(source.url, "promote", "--follower-was-not-promoted")
    west.mend()
    done = say(follower.url, "promote", "--source-is-down")
    return done.returncode == 0 and takes_writes(follower) and wait_for(lambda: takes_writes(source), 3)


forked = {case: has_two_histories(case) for case in ("put-back", "lost")}
verdict(any(forked.values()), f"whether both regions acknowledge commits: {forked}")
