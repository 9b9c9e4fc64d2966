#!/usr/bin/python3
"""Each open transaction that has run a cold join keeps about 40 MB of pages that it has read, whatever PAGEFOLD_CACHE says.

Cause: once a scout has been asked, prefetched pages stay after SQLite has read them (client/src/ahead.rs, context/prefetch.rs).
They go only with the transaction, and nothing bounds their sum in a process.

Control: each connection ends its transaction after the query.
"""

import os
import subprocess
import sys

from rig.by_url import connect, serve
from rig.script import BIN, CONTROL, verdict

server = serve("data")
connect(server.url, "shop").executescript("""BEGIN; CREATE TABLE customers(id INTEGER PRIMARY KEY, name);
    CREATE TABLE orders(id INTEGER PRIMARY KEY, customer, total, pad);
    WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 100000)
    INSERT INTO orders SELECT i, i * 7 % 2000 + 1, 1, zeroblob(600) FROM s;
    INSERT INTO customers SELECT id, 'n' || id FROM orders WHERE id <= 2000; COMMIT""")
READER = """
import sqlite3, sys
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(sys.argv[1] + '/libpagefold')
pool = [sqlite3.connect('file:shop?vfs=pagefold', uri=True, isolation_level=None) for _ in range(20)]
for db in pool:
    db.execute('BEGIN')
    rows = db.execute('SELECT sum(total), count(name) FROM orders JOIN customers ON customers.id = customer').fetchall()
    assert rows == [(100000, 100000)]
    sys.argv[2] == 'True' and db.execute('COMMIT')
print(*[int(line.split()[1]) >> 10 for line in open('/proc/self/status') if line.startswith('RssAnon')])
"""
taken = int(
    subprocess.run(
        [sys.executable, "-c", READER, BIN, str(CONTROL)],
        stdout=subprocess.PIPE,
        timeout=100,
        check=True,
        env=dict(os.environ, PAGEFOLD_CACHE="16MB"),
    ).stdout
)
verdict(taken > 300, f"with a cache of 16 MB and 20 idle connections, the process has {taken} MB")
