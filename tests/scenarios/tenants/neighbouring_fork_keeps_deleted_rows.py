"""A fork is made in its parent's folder before the cluster asks for tokens. A tenant who later gets it reads deleted rows.
Promise: security.md ("A fork gives away nothing that was deleted before it"). Cause: `fork` takes it for the same tenant's.
Control: tokens are in use from the start.
"""

import pathlib

from rig.by_url import must, serve, write
from rig.processes import stop
from rig.script import CONTROL, TMP, verdict
from rig.tenants import become, guarded

SECRET = "a deleted secret;"
server = guarded() if CONTROL else serve("server")
insert = f"INSERT INTO t VALUES ('{SECRET * 1000}')"
write(server.url, "acme/shop", "PRAGMA secure_delete = OFF", "CREATE TABLE t(v)", insert, "DELETE FROM t")
must(server.url, "fork", "acme/shop", "acme/shop-bravo")
if not CONTROL:
    stop(server)
    server = guarded()
become("acme/shop-bravo", "read")
must(server.url, "export", "acme/shop-bravo", TMP + "/copy.db")
left = pathlib.Path(TMP, "copy.db").read_bytes().count(SECRET.encode())
verdict(left > 0, f"the other tenant's export has the deleted text {left} times")
