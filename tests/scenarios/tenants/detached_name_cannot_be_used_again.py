"""A step that loads two files in turn under one name fails with "database seed is already in use". SQLite runs it. Cause:
attachments.rs puts off the DETACH of any file that was used, so only a name whose file was never read is free again.
Control: the files have different names.
"""

import sqlite3

from rig.by_url import say, serve, write
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url, script = serve("server").url, ""
write(url, "shop", "CREATE TABLE t(a)")
for file in "one", "two":
    sqlite3.connect(f"{TMP}/{file}.db").executescript("CREATE TABLE s(a); INSERT INTO s VALUES (1)")
    name = file if CONTROL else "seed"
    script += f"ATTACH '{TMP}/{file}.db' AS {name}; INSERT INTO t SELECT a FROM {name}.s; DETACH {name};\n"
done = say(url, "sql", "shop", put("load.sql", script))
verdict("already in use" in done.stdout + done.stderr, f"sql exits with {done.returncode}")
