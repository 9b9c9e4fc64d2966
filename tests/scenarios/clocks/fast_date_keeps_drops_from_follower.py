#!/usr/bin/python3
"""A dropped database can be brought back after a promotion, though the date of either region has been 40 days ahead.

The source's is ahead as the first drop is copied. The follower's is ahead from its start, and it follows the second drop.
Control: both dates are right.
"""

import time

from rig.by_url import follow, must, names, rows, say, serve, write
from rig.clocks import wrong_clock
from rig.programs import free_address
from rig.script import CONTROL, need, verdict, wait_for

AHEAD = 0 if CONTROL else 40 * 86400


def brought_back(wrong):
    library, set_ahead = wrong_clock()
    set_ahead(AHEAD if wrong == "follower" else 0)
    source, follower = (
        serve(f"{wrong}-{it}", free_address(), **({"LD_PRELOAD": library} if it == wrong else {})).url
        for it in ("source", "follower")
    )
    for name in "shop", "wiki":
        write(source, name, "CREATE TABLE t AS SELECT 1")
    if wrong == "source":
        must(source, "drop", "shop"), set_ahead(AHEAD), time.sleep(2)
    following = follow(source, follower)
    need(wait_for(lambda: "wiki" in names(follower)), following.said())
    if wrong == "follower":
        need(wait_for(lambda: "shop" in names(follower)), following.said())
        must(source, "drop", "shop")
    time.sleep(3)
    must(follower, "promote")
    say(follower, "undrop", "shop")
    return rows(follower, "shop", "SELECT * FROM t", "&mode=ro")


answers = {wrong: brought_back(wrong) for wrong in ("source", "follower")}
verdict(any(it != [[1]] for it in answers.values()), f"by whose date was wrong, the database gives: {answers}")
