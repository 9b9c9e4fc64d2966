#!/usr/bin/python3
"""With PHP's `SQLite3` class, `file:shop?vfs=pagefold` silently becomes a local file of that name.

Cause: such a driver does not hand the name to SQLite as a URI. The control opens the same name with PDO.
"""

import glob

from rig.connections import attempt, connect, failed
from rig.processes import call
from rig.programs import serve
from rig.script import BIN, CONTROL, TMP, need, verdict

OPEN = 'new PDO("sqlite:file:shop?vfs=pagefold")' if CONTROL else 'new SQLite3("file:shop?vfs=pagefold")'
PROGRAM = f"""
(new SQLite3(":memory:"))->loadExtension("libpagefold.so") or exit(9);
({OPEN})->exec("CREATE TABLE visits(client); INSERT INTO visits VALUES ('php')") === false and exit(1);
"""

serve()
done = call(["php", "-d", "sqlite3.extension_dir=" + BIN, "-r", PROGRAM], cwd=TMP)
need(done.returncode != 9, "the extension did not load")
rows = attempt(connect("shop"), "SELECT * FROM visits")
files = glob.glob("file:*", root_dir=TMP)
verdict(done.returncode == 0 and failed(rows), f"PHP exited with {done.returncode}; the cluster has {rows}; local files: {files}")
