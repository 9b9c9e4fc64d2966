#!/usr/bin/python3
"""A holder whose token file has had a new token for seconds loses its lock when the old key is removed, in the manual's three
steps of rotation.

D113, D26 and D28. security.md says of PAGEFOLD_TOKEN_FILE: "Connections that are open then go on with the new token, and so do
their transactions and locks." A worker is in `BEGIN EXCLUSIVE`. The operator adds a key, puts a token of it in the file, waits
3 s, and removes the old key. A writer that was waiting commits at once, and the worker's COMMIT is busy. `token revoke` does
the same, and also loses the rows that a lone RETURNING has given. The same page says that a connection whose token is revoked
"loses its locks at once", but not that this goes for one whose token has been renewed.

Cause: the file is read only as a transaction begins or a request is denied (client/src/net/remote/sending.rs:40). So the
holder's link keeps the old token, and the server frees the lock with no grace (`expel`, server/src/net/mod.rs:219). An expiry
has 10 s of grace, and is survived.

It showed in 3 of 3 runs. Control: the token is renewed, and the old key stays.
"""

import os
import sqlite3
import time

from rig.by_url import connect, elsewhere, pf, serve
from rig.script import CONTROL, TMP, give_up, verdict


def replace(path, text):
    open(TMP + "/next", "w").write(text)
    os.rename(TMP + "/next", path)


ring, file = TMP + "/trusted.keys", TMP + "/token"
old, new = (pf("", "token", "keygen", f"{TMP}/{name}.key").stdout for name in ("old", "new"))


def token(key):
    return pf("", "token", "--key", f"{TMP}/{key}.key", "--database", "shop", "--access", "write").stdout


replace(ring, old), replace(file, token("old"))
url = serve("data", "127.0.0.1:0", "--token-keys", ring).url
os.environ["PAGEFOLD_TOKEN_FILE"] = file
db = connect(url, "shop", timeout=20)
db.executescript("CREATE TABLE stock(n); INSERT INTO stock VALUES (100)")
db.execute("BEGIN EXCLUSIVE"), db.execute("UPDATE stock SET n = n - 1")
replace(ring, old + new), time.sleep(1.5)
replace(file, token("new")), time.sleep(3)
CONTROL or replace(ring, new)
theirs = elsewhere(url, "shop", "PRAGMA busy_timeout = 4000", "UPDATE stock SET n = n - 10")
if theirs not in ([], "database is locked"):
    give_up(f"the other writer failed: {theirs}")
try:
    db.execute("COMMIT")
except sqlite3.OperationalError:
    verdict(
        True,
        "another writer {}, and the holder got: {}".format(
            "waited" if theirs else "committed", db.execute("PRAGMA pagefold_error").fetchone()[0]
        ),
    )
verdict(not theirs, f"the holder committed, and the other writer got: {theirs}")
