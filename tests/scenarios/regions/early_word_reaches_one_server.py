#!/usr/bin/python3
"""`follow` falls silent, and within 10 s an operator says that the follower was not promoted. All is well, until the server that
got the word is restarted. The source then takes no writes, though its other server has run all along.

Cause: the word releases only that server's tether. The others release theirs only on coming out of a doubt, and they had none
(server/src/region/guard.rs, `look`). Control: the word is given after 13 s.
"""

import signal
import time

from rig.by_url import elsewhere, follow, must, serve
from rig.etcd import etcd
from rig.processes import stop
from rig.programs import free_address
from rig.regions import caught_up, make
from rig.script import CONTROL, TMP, give_up, verdict


def member(name, address):
    return serve(name, address, "--etcd", store.url, "--packs", TMP + "/packs")


store = etcd("etcd")
time.sleep(2)
first, second, follower = member("first", free_address()), member("second", free_address()), serve("follower", free_address())
make(first, "shop")
following = follow(first.url, follower.url, "--json")
caught_up(following) or give_up("it does not catch up")
time.sleep(2)
following.send_signal(signal.SIGSTOP)
time.sleep(13 if CONTROL else 4)
must(first.url, "promote", "--follower-was-not-promoted")
time.sleep(10)
make(first, "shop")
stop(first)
member("first", first.address)
time.sleep(11)
answer = elsewhere(second.url, "shop", "INSERT INTO t VALUES (2)")
verdict(answer != [], f"after the restart of one server of two, a write gives {answer}")
