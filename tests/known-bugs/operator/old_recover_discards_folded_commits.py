#!/usr/bin/python3
"""`recover` of 23cab19 does not refuse a checkpoint of this release. It takes it for damaged, and replaces the database with an
earlier state for good.

Promises D55 (this release works with the commands of version 4, with no loss) and D42 (a recovery loses at most the last
minute). CHANGELOG.md says of the older commands that they "refuse the new layers". shop gets a small commit, which its owner
folds into the checkpoint. The commit store is lost, and the operator's machine still has the previous command. That calls the
sound checkpoint damaged, fences shop, and brings it back from the checkpoint before. This release's `recover` then succeeds
with "The cluster had 1 already", and no command can bring back the commit, which is still in the pack store.

Cause: a checkpoint that can't be decoded counts as damaged (history/src/checkpoint/folder.rs:268), and a small fold leaves one
of the old format beside one of the new (owner.rs:121, inline.rs). The server, which can read both, lets a command of version 4
fence and adopt less than the pack store has (server/src/recovery/mod.rs:80, :86). Showed 3 times of 3.

Control: this release's command is run first.
"""

import glob
import os
import time

from lib import CONTROL, TMP, elsewhere, etcd, give_up, kill_tree, must, old, say, serve, verdict, write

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
CONTROL or old(url, "recover", "--yes")
say(url, "recover", "--yes", "--verify")
answer = elsewhere(url, "shop", "SELECT x FROM t")
verdict(answer != [["ann"], ["bob"]], f"ann and bob were acknowledged over a minute before the loss, and shop has {answer}")
