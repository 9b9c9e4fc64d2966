"""The main thread has called `load`. A worker thread opens the listed file with an ORM's own copy of better-sqlite3. Its write is
confirmed, and goes to a local file. With the program's own copy the worker needs no `load`, so nothing tells it to call one.

clients/node/addons.js wraps `process.dlopen` of one thread only. `control` uses the copy on the main thread.
"""

import os
import shutil

from rig.connections import connect
from rig.packages import PACKAGES, with_node_package
from rig.programs import serve
from rig.script import CONTROL, TMP, verdict

PROGRAM = """
    const { Worker, isMainThread } = require("node:worker_threads");
    if (isMainThread) require("pagefold").load({ files: "shop.db=shop" });
    if (isMainThread && process.argv[2] === "worker") new Worker(__filename);
    else new (require("./orm/node_modules/better-sqlite3"))("shop.db")
      .exec("CREATE TABLE IF NOT EXISTS t(a); INSERT INTO t VALUES (1)");
"""

serve()
db = connect("shop")
db.execute("CREATE TABLE t(a)")
sources = shutil.ignore_patterns("deps", "obj*", "src")
shutil.copytree(PACKAGES + "/node_modules/better-sqlite3", TMP + "/orm/node_modules/better-sqlite3", ignore=sources)
done = with_node_package(PROGRAM, "main" if CONTROL else "worker")
saved, is_local = db.execute("SELECT * FROM t").fetchall(), os.path.exists(TMP + "/shop.db")
is_lost = done.returncode == 0 and not saved
verdict(is_local or is_lost, f"exit {done.returncode}, the database has {saved}, a local file: {is_local}")
