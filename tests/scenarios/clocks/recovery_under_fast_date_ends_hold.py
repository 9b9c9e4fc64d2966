#!/usr/bin/python3
"""A recovery into several servers whose date is 40 days ahead must end no hold, and delete no history.

The servers are on one machine, and each database is served by each of them. Control: the date is right.
"""

import time

from rig.by_url import must, pf, rows, say, serve, spawn, write
from rig.clocks import wrong_clock
from rig.etcd import etcd
from rig.processes import stop
from rig.programs import free_address
from rig.script import CONTROL, TMP, verdict

old, names = serve("old"), ["a", "held", "z"]
for name in names:
    write(old.url, name, "CREATE TABLE t(x)", "INSERT INTO t VALUES ('evidence')", "DELETE FROM t")
must(old.url, "hold", "held", "--until", "+10d"), must(old.url, "backup", "--to", TMP + "/backup"), stop(old)

library, set_ahead = wrong_clock()
set_ahead(0 if CONTROL else 40 * 86400)
stores = "--etcd", etcd("etcd").url, "--packs", TMP + "/packs"
servers = [serve(f"new{n}", free_address(), *stores, LD_PRELOAD=library) for n in range(2)]
url = "pagefold://" + ",".join(it.address for it in servers)
must(url, "recover", "--from", TMP + "/backup", "--accept-two-histories")
for server in servers:
    for name in names:
        pf(url, "move", name, server.address)
    for collection in [spawn(url, "gc", name) for name in names]:
        collection.wait(120)
is_held = "not held" not in say(url, "hold", "held").stdout
set_ahead(0), time.sleep(2)
lost = [name for name in names if rows(url, name, "SELECT * FROM t", "&version=2") != [["evidence"]]]
verdict(lost or not is_held, f"the hold stayed: {is_held}. The version of a minute ago is gone in {lost}")
