#!/usr/bin/python3
"""An `export` that gets Ctrl-C or SIGTERM leaves what it has copied in a hidden file, which no later export removes.

So each try under `timeout` takes more of the disk, and tenants' rows stay where nobody looks for them.

Cause: the copy is a named temporary file that only a destructor removes, and no signal is caught (cli/src/commands/export.rs).

Control: no signal is sent.
"""

import os

from rig.by_url import must, serve, spawn, write
from rig.script import CONTROL, TMP, give_up, verdict


def sizes():
    try:
        return {it.name: it.stat().st_size for it in os.scandir(folder) if it.name != "shop.db"}
    except FileNotFoundError:
        return {}


server, folder = serve("data"), TMP + "/exports"
os.mkdir(folder)
write(server.url, "shop", "CREATE TABLE t AS SELECT randomblob(40000000)")
export = spawn(server.url, "export", "shop", folder + "/shop.db")
while export.poll() is None and not any(sizes().values()):
    pass
if not CONTROL:
    export.terminate()
if export.wait(60) == 0 and not CONTROL:
    give_up("it had ended already")
must(server.url, "export", "shop", folder + "/shop.db", "--force")
verdict(bool(sizes()), f"beside the export there is {sizes()}")
