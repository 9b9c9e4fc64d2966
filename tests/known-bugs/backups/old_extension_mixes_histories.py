#!/usr/bin/python3
"""A lone server's folder is put back from a copy, and others commit as often as was lost. An extension of protocol version 4
that was idle meanwhile goes on reading the lost commit from its cache.

Cause: it shows only a version's number, and no answer empties a cache that is at the newest (journal/identity.md)."""

import os
import shutil
from pathlib import Path

os.environ["EXTENSION_FOLDER"] = os.environ["OLD_BIN"]
from lib import TMP, ask, must, run, server, stop, verdict

first = server("data")
run("shop", "CREATE TABLE t(who)")
stop(first)
shutil.copytree(TMP + "/data", TMP + "/copy")
second = server("data", port=first.port)
run("shop", "INSERT INTO t VALUES ('bob')", "SELECT * FROM t")
stop(second)

server("copy", port=first.port)
Path(TMP, "eve.sql").write_text("INSERT INTO t VALUES ('eve')")
must("sql", "shop", TMP + "/eve.sql")
found = ask("shop", "SELECT who FROM t")
verdict(found == "bob", f"the database has eve, and the old extension reads {found}")
