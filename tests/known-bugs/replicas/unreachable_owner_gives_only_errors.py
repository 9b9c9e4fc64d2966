#!/usr/bin/python3
"""An application that can't reach a database's owner gets only errors while others use that owner, though it reaches another
server.

Cause: an owner that serves others is not deposed on one client's word, and no server relays for another.

Control: nobody else uses the owner, and the database moves.
"""

import sys
import time

from rig.script import CONTROL, TMP, verdict
from rig.site import PRELUDE, Site, must, need, pf, put, rows, spawn, within

site = Site([dict(groups=[0], rack=f"r{n}", server=n < 2) for n in range(3)], packs=True)
site.power_on()
site.until_well()
put("shop", "first")
need(30, lambda: pf("move", "shop", site.hosts[0] + ":7433").returncode == 0, "the move")
must("move", "shop", "--auto")
if not CONTROL:
    reader = "import time\ndb = connect('shop')\nwhile True: db.execute('SELECT * FROM t').fetchall(); time.sleep(0.02)"
    spawn([*site.enter(2), sys.executable, "-c", PRELUDE + reader], TMP + "/reader.log")
    time.sleep(3)
site.on(
    0,
    'nft add table ip f; nft add chain ip f i "{ type filter hook input priority 0; }"; '
    "nft add rule ip f i ip saddr 10.9.0.254 drop",
)
found = within(30, lambda: rows("shop"))
verdict(found != "first", f"`shop` reads {found!r}")
