#!/usr/bin/python3
"""The first commits of a large fork stay out of the pack store until all of it has been read, which can take over a minute.

A fork from before over 64 MB of changes has to hash its whole content before its first commit gets a digest, and a fold stores
the digests. Here 400 MB and reads of 2 s stand for some tens of GB. `status` fails meanwhile.
Control: the fork is of the present.
"""

import time

from rig.by_url import connect, must, pf, serve
from rig.processes import stop
from rig.script import CONTROL, verdict
from rig.stores import small_s3

_, packs = small_s3(9000, 2)
options = "--packs", packs, "--disk-cache", "0"
server = serve("data", "127.0.0.1:0", *options)
db = connect(server.url, "shop", timeout=600)
for table, rows in ("t", 100_000), ("later", 20_000):
    numbers = f"WITH c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c LIMIT {rows})"
    db.execute(f"CREATE TABLE {table} AS {numbers} SELECT randomblob(3900) FROM c")
db.close()
# This folds both commits.
must(server.url, "fork", "shop", "present", "--same-tenant")
must(server.url, "fork", "shop", "trial", "--same-tenant", "--at", "now" if CONTROL else "1")
stop(server)
server = serve("data", server.address, *options)
connect(server.url, "trial", timeout=600).execute("PRAGMA user_version = 1")
time.sleep(63)
said = pf(server.url, "status").stdout
verdict("a recovery would lose" in said, said.strip().splitlines()[-1][-150:])
