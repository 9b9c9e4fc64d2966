"""Once a tenant's first commit has expired, the import of its folder, run again (say with --retire, or for new files), no
longer leaves out the unchanged file. It fails, and advises `pagefold drop` of the live tenant.

Promise: tenants.md ("can be run again: it leaves out each file that it has imported").
Cause: cli/src/commands/import/mod.rs `first_note` knows an import only by the note of version 1. Control: the default window.
"""

import os
import sqlite3
import time

from rig.by_url import must, say, serve, write
from rig.script import CONTROL, TMP, verdict

url = serve("server").url
os.mkdir(TMP + "/files"), sqlite3.connect(TMP + "/files/ann.db").executescript("CREATE TABLE t(x)")
must(url, "import", TMP + "/files", "tenants")
write(url, "tenants/ann", "INSERT INTO t VALUES (1)")
if not CONTROL:
    must(url, "retention", "tenants/ann", "1s")
time.sleep(2), must(url, "gc", "tenants/ann", "--purge")
done = say(url, "import", TMP + "/files", "tenants")
verdict(done.returncode != 0, (f"the second import exited with {done.returncode:.0f}"))
