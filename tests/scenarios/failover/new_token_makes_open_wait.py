#!/usr/bin/python3
"""Once its token's file has changed, a process that opens a database in an outage waits for PAGEFOLD_TIMEOUT, and gets
SQLITE_CANTOPEN.

Promise D67 and its table in transactions.md: an open waits "not at all if the process has had the database open before", and
the first statement then waits only for its busy timeout. The server is paused. The token's file is renewed, as a sidecar does
every so often. An open of the process's only database, with a busy timeout of 1 s, then holds its thread for the whole
PAGEFOLD_TIMEOUT.

Cause: a new token makes the process forget every name (`read_token_file`, client/src/net/network.rs:264), so the open has to
look it up.

Shown in 3 of 3 runs. Control: the file is not changed.
"""

import os
import signal
import sqlite3
import time

from rig.by_url import connect, pf, serve
from rig.script import CONTROL, TMP, give_up, verdict

key, keys, file = TMP + "/key", TMP + "/keys", TMP + "/token"
open(keys, "w").write(pf("", "token", "keygen", key).stdout)


def renew(expires):
    open(file + ".new", "w").write(
        pf("", "token", "--key", key, "--database", "shop", "--access", "write", "--expires", expires).stdout
    )
    os.rename(file + ".new", file)


server = serve("data", "127.0.0.1:0", "--token-keys", keys)
renew("1h")
os.environ["PAGEFOLD_TOKEN_FILE"] = file
connect(server.url, "shop").execute("CREATE TABLE t(x)")
server.send_signal(signal.SIGSTOP)
if not CONTROL:
    renew("2h")
time.sleep(1.5)
began = time.monotonic()
try:
    connect(server.url, "shop", timeout=1).execute("SELECT * FROM t")
    give_up("a paused server has answered")
except sqlite3.Error as error:
    waited = time.monotonic() - began
    verdict(waited > 10, f"with a busy timeout of 1 s, the open and a query gave {error.sqlite_errorname} after {waited:.1f} s")
