#!/usr/bin/python3
"""To rehearse the upgrade, etcd and the pack store of a cluster of 5645dc8 are both copied, as recovery.md says. A
new server on them stores nothing and creates nothing, and says to use a copy of the pack store. Control: the original is of
this release. Cause: 5645dc8 wrote reached/packs but no reached/pack-stores, and is_move_unconfirmed takes no record for "not
moved"."""

import os
import time

from rig.by_url import must, say, serve
from rig.etcd import etcd
from rig.processes import stop
from rig.programs import free_address
from rig.regions import make
from rig.script import TMP, verdict
from rig.stored import stored


def fill():
    store = etcd("etcd")
    os.mkdir(TMP + "/packs")
    original = serve("original", free_address(), "--etcd", store.url, "--packs", TMP + "/packs")
    make(original, "shop")
    must(original.url, "gc", "shop")
    stop(original), stop(store)


stored(fill, "etcd", "packs")
for folder in "etcd", "packs":
    os.rename(f"{TMP}/{folder}", f"{TMP}/{folder}2")
copy = serve("copy", free_address(), "--etcd", etcd("etcd2").url, "--packs", TMP + "/packs2")
time.sleep(20)
verdict("new place" in say(copy.url, "create", "new").stderr, "a copy of both stores is taken for a copy of one")
