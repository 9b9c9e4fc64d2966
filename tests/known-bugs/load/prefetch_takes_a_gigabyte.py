#!/usr/bin/python3
"""A cold join with 50 `count(DISTINCT)`s takes over a gigabyte, and aborts an application that may have only 600 MB.

On a local file it takes about 100 MB.

Cause: the scout keeps its own copy of each of the statement's temporary tables in memory, where SQLite spills to a file. The
limit of 24 MB is for each table, and none is for their sum (scout/src/temporary.rs).

Control: the query is one scan, with `IN` in place of the join, so that it gets no scout.
"""

import os
import subprocess
import sys

from rig.by_url import connect, serve
from rig.script import BIN, CONTROL, give_up, verdict

COLUMNS = range(50)
server = serve("data")
connect(server.url, "shop").executescript(
    """BEGIN; CREATE TABLE shops(id INTEGER PRIMARY KEY, country); INSERT INTO shops VALUES (1, 'fr'), (2, 'fr');
    CREATE TABLE orders(shop, {}, note); WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 100000)
    INSERT INTO orders SELECT 1 + i % 2, {}, hex(zeroblob(700)) FROM s; COMMIT""".format(
        ", ".join(f"c{it}" for it in COLUMNS), ", ".join("i * %s" % (1000003 + it) for it in COLUMNS)
    )
)
QUERY = "SELECT {} FROM orders ".format(", ".join(f"count(DISTINCT c{it})" for it in COLUMNS)) + (
    "WHERE shop IN (1, 2)" if CONTROL else "JOIN shops ON shops.id = shop WHERE country = 'fr'"
)
READER = """
import resource, sqlite3, sys
resource.setrlimit(resource.RLIMIT_DATA, [600 << 20] * 2), resource.setrlimit(resource.RLIMIT_CORE, [0, 0])
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(sys.argv[1] + '/libpagefold')
print(set(sqlite3.connect('file:shop?vfs=pagefold', uri=True).execute(sys.argv[2]).fetchone()))
print(*[int(line.split()[1]) >> 10 for line in open('/proc/self/status') if line.startswith('VmHWM')])
"""
done = subprocess.run(
    [sys.executable, "-c", READER, BIN, QUERY],
    capture_output=True,
    text=True,
    timeout=100,
    env=dict(os.environ, PAGEFOLD_CACHE="16MB"),
)
if done.returncode:
    reasons = [line for line in done.stderr.splitlines() if "memory" in line.lower()] or give_up(done.stderr)
    verdict(True, f"the reader ended with status {done.returncode}: {reasons[0]}")
answer, peak = done.stdout.split()
verdict(answer != "{100000}", f"the reader counted {answer}, and took {peak} MB")
