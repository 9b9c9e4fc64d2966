#!/usr/bin/python3
"""`recover` needs no `--yes` if a firewall refuses its call, and the old cluster goes on acknowledging commits.

Promises D43 (an old cluster stops committing before the new one begins) and B9. docs/recovery.md admits it. The old cluster has
lost its mount of the pack store, so it can't see the fence. A firewall rejects the new cluster's call. `recover`, with no
terminal and no `--yes`, succeeds. An application that is connected to the old server then commits to the old shop, and another
to the new.

Cause: a refused connection is taken as proof that the server is gone (server/src/provenance/contact.rs:122,
recovery/calls.rs:73).
Showed 3 times of 3.

Control: the firewall drops the call in silence, so `recover` asks for the operator's word and fails.
"""

import os
import sqlite3

from rig.by_url import connect, elsewhere, must, serve, spawn, write
from rig.etcd import etcd
from rig.network import cut_off
from rig.processes import children
from rig.script import CONTROL, TMP, give_up, verdict, wait_for

os.mkdir(TMP + "/packs"), os.mkdir(TMP + "/bare"), os.symlink("packs", TMP + "/mount")
first = serve("old", "127.0.0.1:0", "--etcd", etcd("etcd").url, "--packs", TMP + "/mount")
app = connect(first.url, "shop")
app.executescript("CREATE TABLE seats(seat PRIMARY KEY, who); INSERT INTO seats VALUES (1, 'ann')")
must(first.url, "gc", "shop")
wait_for(lambda: os.path.isdir(TMP + "/packs/servers")) or give_up("the old server has left no address")

os.unlink(TMP + "/mount"), os.symlink("bare", TMP + "/mount")
cut_off(first.address, how="tcp flags & (syn | ack) == syn " + ("drop" if CONTROL else "reject with tcp reset"))
second = serve("new", "127.0.0.1:0", "--etcd", etcd("new-etcd").url, "--packs", TMP + "/packs")
if spawn(second.url, "recover").wait(100):
    verdict(False, "the recovery is refused: " + children[-1].said())
print(children[-1].said())
write(second.url, "shop", "INSERT INTO seats VALUES (2, 'bob')")
try:
    app.execute("INSERT INTO seats VALUES (2, 'cyd')")
except sqlite3.Error as error:
    verdict(False, f"the old cluster gives: {error}")
verdict(
    True,
    "the old cluster has acknowledged {}, and the new one {}".format(
        app.execute("SELECT * FROM seats").fetchall(), elsewhere(second.url, "shop", "SELECT * FROM seats")
    ),
)
