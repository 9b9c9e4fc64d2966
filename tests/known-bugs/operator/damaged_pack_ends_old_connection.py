#!/usr/bin/python3
"""A process has a connection open on an old version, whose packs are sound. The newest commit that it has seen is in another
pack, which is damaged when the server restarts. The old connection then fails, though a new one on the same version works.

Cause: the server can't confirm that commit (`Comparison::Forgotten`), and the client compares no earlier one. So it can't rule
out that all which it has seen is of another history (client/src/net/lineage.rs).

Control: no pack is damaged.
"""

import json
import shutil
import sqlite3
from pathlib import Path

from rig.by_url import connect, must, rows, serve, write
from rig.processes import stop
from rig.script import CONTROL, TMP, give_up, verdict

PACKS = Path(TMP, "packs")
server = serve("data", "127.0.0.1:0", "--packs", PACKS)
url = server.url
write(url, "shop", "CREATE TABLE other(a)", "CREATE TABLE t AS SELECT 7 AS a")
write(url, "shop", "CREATE TABLE u AS SELECT zeroblob(3000000), 8 AS a")
at = f"&version={json.loads(must(url, 'info', 'shop', '--json'))['version']}"
must(url, "gc", "shop")
old, sound = connect(url, "shop", at), set(PACKS.rglob("*.pack"))
old.execute("SELECT a FROM t").fetchall()
connect(url, "shop").execute("INSERT INTO other VALUES (1)")
must(url, "gc", "shop")
newer = set(PACKS.rglob("*.pack")) - sound or give_up("there is no new pack")
write(url, "shop", "INSERT INTO other VALUES (2)")
must(url, "gc", "shop")
stop(server)
for pack in [] if CONTROL else newer:
    pack.write_bytes(bytes(pack.stat().st_size))
shutil.rmtree(TMP + "/data/cache", ignore_errors=True)
serve("data", server.address, "--packs", PACKS)
try:
    found = old.execute("SELECT a FROM u").fetchall()
except sqlite3.Error:
    found = old.execute("PRAGMA pagefold_error").fetchone()[0]
if (anew := rows(url, "shop", "SELECT a FROM u", at)) != [[8]]:
    give_up(f"a new connection gets {anew!r}, and the old one {found!r}")
verdict(found != [(8,)], f"a new connection reads the old version, and the one that was open gets {found!r}")
