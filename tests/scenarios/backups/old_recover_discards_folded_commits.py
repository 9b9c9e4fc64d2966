#!/usr/bin/python3
"""The previous release's `recover` must not take a checkpoint of this release for damaged, and bring back an earlier state.

Promise D55. Control: only this release's command is run.
"""

import glob
import os
import time

from rig.by_url import elsewhere, must, say, serve, write
from rig.etcd import etcd
from rig.processes import kill_tree
from rig.programs import previous, using
from rig.script import CONTROL, TMP, give_up, verdict

store = etcd("etcd")
STORES = "--etcd", store.url, "--packs", TMP + "/packs"
server = serve("server", "127.0.0.1:0", *STORES)
url = server.url
write(url, "shop", "CREATE TABLE t(x)", "INSERT INTO t VALUES ('ann')")
# Only a fold that follows another is kept in the checkpoint. A short window saves waiting 45 s for the first.
must(url, "retention", "shop", "8s"), time.sleep(5), must(url, "retention", "shop", "30d")


def newest():
    return max(map(os.path.basename, glob.glob(TMP + "/packs/checkpoints/*/*-*.?")))


before = newest()
write(url, "shop", "INSERT INTO t VALUES ('bob')")
time.sleep(62)
newest() > before or give_up("the commit is not folded")

kill_tree(server), kill_tree(store)
etcd("new-etcd", store)
serve("server", server.address, *STORES)
with using(previous()):
    CONTROL or say(url, "recover", "--yes")
say(url, "recover", "--yes", "--verify")
answer = elsewhere(url, "shop", "SELECT x FROM t")
verdict(answer != [["ann"], ["bob"]], f"ann and bob were acknowledged over a minute before the loss, and shop has {answer}")
