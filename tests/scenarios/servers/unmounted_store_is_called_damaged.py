#!/usr/bin/python3
"""A running server's pack store is unmounted for a moment. Reads then say that stored data is damaged, with
`SQLITE_IOERR_DATA` or `SQLITE_CORRUPT`, where they should wait.

Cause: `Marked::read` (server/src/provenance/marks.rs) goes by the last finding, and does not look for the mark when a pack is
missing. A lone server never looks again by itself. Control: the store stays mounted.
"""

import os
import shutil
import sqlite3
import threading

from rig.by_url import connect, must, serve, write
from rig.processes import stop
from rig.programs import free_address
from rig.script import CONTROL, TMP, verdict

PACKS, address = TMP + "/packs", free_address()
os.mkdir(PACKS)
server = serve("server", address, "--packs", PACKS)
url = server.url
SERIES = "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 20000)"
write(url, "shop", "CREATE TABLE t(v)", SERIES + " INSERT INTO t SELECT randomblob(3000) FROM s")
must(url, "gc", "shop")
stop(server)
shutil.rmtree(TMP + "/server/cache", ignore_errors=True)
serve("server", address, "--packs", PACKS)
db = connect(url, "shop")
db.execute("UPDATE t SET v = randomblob(3000) WHERE rowid = 5000")
back = threading.Timer(3, lambda: CONTROL or os.rename(PACKS, TMP + "/bare") or os.rename(TMP + "/away", PACKS))
if not CONTROL:
    os.rename(PACKS, TMP + "/away")
    os.mkdir(PACKS)
back.start()
errors = []
for read in (lambda: db.execute("SELECT v FROM t WHERE rowid = 12000"), lambda: db.blobopen("t", "v", 17000, readonly=True)):
    try:
        read().close()
    except sqlite3.Error as error:
        errors.append(error.sqlite_errorname)
back.join()
verdict({"SQLITE_IOERR_DATA", "SQLITE_CORRUPT"} & set(errors), f"reads gave the errors {errors}")
