#!/usr/bin/python3
"""While the source has a server of the previous release left, `promote --follower-was-not-promoted` must not lift the fence of
a completed promotion, even if it reaches that server. Control: the word reaches the new server.
"""

import time

from rig.by_url import elsewhere, must, say, serve
from rig.etcd import etcd
from rig.programs import previous, using
from rig.regions import make, sync
from rig.script import CONTROL, TMP, verdict

shared = "127.0.0.1:0", "--etcd", etcd("etcd").url, "--packs", TMP + "/packs"
time.sleep(2)
with using(previous()):
    old = serve("old", *shared)
new, follower = serve("new", *shared), serve("follower")
make(new, "shop")
sync(new, follower)
must(follower.url, "promote")
say((new if CONTROL else old).url, "promote", "--follower-was-not-promoted")
time.sleep(3)
answer = elsewhere(new.url, "shop", "INSERT INTO t VALUES (2)")
again = say(follower.url, "promote").stdout.strip()
found = elsewhere(follower.url, "shop", "SELECT sum(a) FROM t")
verdict(answer == [], f"a write to the old source gives {answer}, the follower has {found}, and `promote` says: {again}")
