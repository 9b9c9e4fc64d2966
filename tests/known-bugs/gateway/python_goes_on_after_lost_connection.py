"""A Python program that passes over an error of the network has its transaction's later writes saved without the first.

Cause: if a request gets no answer or an HTTP error, turso_serverless forgets its stream, and begins a new transaction at the next
write. The gateway can't tell that from any other new stream. Control: the gateway is back before the next statement.
"""

import contextlib

from rig.gateway import Stream, gateway
from rig.libsql import python_client
from rig.programs import free_port, serve
from rig.script import CONTROL, verdict

serve()
port = free_port()
process = gateway(port=port)
db = python_client(port, "shop")
db.executescript("CREATE TABLE t(what)")
db.execute("INSERT INTO t VALUES ('order')")
process.kill()
process.wait()
if not CONTROL:
    with contextlib.suppress(db.Error):
        db.execute("INSERT INTO t VALUES ('first item')")
gateway(port=port)
with contextlib.suppress(db.Error):
    db.execute("INSERT INTO t VALUES ('second item')")
    db.commit()
saved = Stream(port, "shop").once("SELECT * FROM t")
verdict(saved, f"the transaction has saved {saved}")
