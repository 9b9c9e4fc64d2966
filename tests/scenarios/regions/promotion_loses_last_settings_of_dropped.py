#!/usr/bin/python3
"""A planned promotion loses the window and the settings that a database was given just before its drop, and so its history.

An operator lengthens the window, turns `secure_delete` on and drops the database, while `follow` is paused.
It catches up, and `promote` succeeds. After `undrop`, the database has its old window and settings, and its past is refused.

Cause: a dropped copy counts as whole if it has the original's head (recovery/src/region/arrange.rs, `drop_whole`). Settings come
only with the commits of a live original, and are not compared.

Control: `follow` catches up before the drop too.
"""

import json
import signal
import time

from rig.by_url import follow, must, rows
from rig.regions import caught_up, make, regions
from rig.script import CONTROL, give_up, verdict

source, follower = regions("shop")
must(source.url, "retention", "shop", "12s")
following = follow(source.url, follower.url, "--json")
make(source, "shop", 2)
caught_up(following) or give_up("it does not catch up")
if not CONTROL:
    following.send_signal(signal.SIGSTOP)
must(source.url, "retention", "shop", "90d")
must(source.url, "set", "shop", "secure_delete", "on")
if CONTROL:
    caught_up(following)
must(source.url, "drop", "shop")
following.send_signal(signal.SIGCONT)
caught_up(following) or give_up("it does not catch up")
must(follower.url, "promote")
must(follower.url, "undrop", "shop")
time.sleep(25)
must(follower.url, "gc", "shop")
info = json.loads(must(follower.url, "info", "shop", "--json"))
found = info["retention"], info["secure_delete"], rows(follower.url, "shop", "SELECT sum(a) FROM t", "&version=2")
verdict(found != ("90d", "on", [[1]]), f"the window, secure_delete and version 2 are {found}")
