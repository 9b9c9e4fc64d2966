#!/usr/bin/python3
"""On a thread with a stack of 64 KB, a cold join through `json_each` crashes the application if the document is nested 120
deep.

Cause: the scout parses the whole document with serde_json, which recurses up to 128 levels (scout/src/generated.rs). That takes
some 60 KB, and a stack is lent only if under 32 KB are left (client/src/net/stack.rs).

Control: the document is nested 5 deep.
"""

import signal
import subprocess
import sys

from rig.by_url import connect, serve
from rig.script import BIN, CONTROL, give_up, verdict

server = serve("data")
connect(server.url, "shop").executescript("""CREATE TABLE t(id INTEGER PRIMARY KEY, parent, pad);
    WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 20000)
    INSERT INTO t SELECT i, i * 7 % 20000 + 1, randomblob(200) FROM s""")
READER = """
import resource, sqlite3, sys, threading
resource.setrlimit(resource.RLIMIT_CORE, [0, 0])
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(sys.argv[1] + '/libpagefold')
db, depth = sqlite3.connect('file:shop?vfs=pagefold', uri=True, check_same_thread=False), int(sys.argv[2])
document = '{"ids": %s, "tree": %s}' % (list(range(1, 20000, 100)), '{"a":' * depth + '1' + '}' * depth)
QUERY = "SELECT count(b.pad) FROM json_each(?, '$.ids') j JOIN t a ON a.id = j.value JOIN t b ON b.id = a.parent"
threading.stack_size(64 << 10)
threading.Thread(target=lambda: print(*db.execute(QUERY, [document]).fetchone())).start()
"""
done = subprocess.run([sys.executable, "-c", READER, BIN, "5" if CONTROL else "120"], capture_output=True, text=True, timeout=100)
done.returncode < 0 or done.stdout == "200\n" or give_up(done.stdout + done.stderr)
verdict(
    done.returncode < 0,
    "the reader " + ("died of " + signal.Signals(-done.returncode).name if done.returncode else "counted its 200 rows"),
)
