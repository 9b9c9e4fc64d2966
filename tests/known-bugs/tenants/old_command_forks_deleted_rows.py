"""The command of 5645dc8 (PREVIOUS) forks a database for another tenant, who can then read rows that the parent had deleted.
Promise: security.md ("A fork gives away nothing that was deleted before it"). Cause: the command clears them, since that takes
SQLite, and a server can't tell that one's request from `--same-tenant`. Control: the command is of this release.
"""

import os
import pathlib

import lib
from lib import BIN, CONTROL, TMP, become, guarded, must, verdict, write

SECRET = "a deleted secret;"
url, insert = guarded().url, f"INSERT INTO t VALUES ('{SECRET * 20}'), ('kept')"
write(url, "acme/shop", "PRAGMA secure_delete = OFF", "CREATE TABLE t(v)", insert, "DELETE FROM t WHERE rowid = 1")
lib.BIN = BIN if CONTROL else os.environ["PREVIOUS"]
must(url, "fork", "acme/shop", "bravo/shop")
lib.BIN = BIN
become("bravo/*", "read")
must(url, "export", "bravo/shop", TMP + "/copy.db")
left = pathlib.Path(TMP, "copy.db").read_bytes().count(SECRET.encode())
verdict(left > 0, f"the other tenant's export has the deleted text {left} times")
