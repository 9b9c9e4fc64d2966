#!/usr/bin/python3
"""A cold join of 200 rows, which takes a millisecond on a local file, spins for minutes, takes a gigabyte and ignores an
interrupt.

The query draws a bar with `printf('%.*c', value, '*')`. The `WHERE` leaves the large values out, so SQLite never formats one.

Cause: the scout takes a condition on a missing page for true, and so has a scratch connection call `printf` for rows that do
not match (scout/src/machine/registers.rs). That connection allows values of 1 GB, a call counts as 20 steps however long it
takes, and the scout never looks at the application's interrupt.

Control: the rows that are left out have small values.
"""

import sqlite3
import subprocess
import sys
import time

from rig.by_url import connect, serve
from rig.processes import spawn
from rig.script import BIN, CONTROL, verdict
from rig.usage import peak_memory

LIMIT = 20
FILL = """BEGIN; CREATE TABLE metrics(id INTEGER PRIMARY KEY, unit TEXT, about TEXT);
CREATE TABLE readings(id INTEGER PRIMARY KEY, metric INT, value INT);
WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 20000)
  INSERT INTO metrics SELECT i, iif(i %% 2, 'stars', 'bytes'), hex(randomblob(200)) FROM s;
INSERT INTO readings SELECT id, id * 97, iif(id %% 2, id %% 5 + 1, %s) FROM metrics WHERE id <= 200; COMMIT""" % (
    5 if CONTROL else 500_000_000
)
QUERY = "SELECT r.id, printf('%.*c', r.value, '*') FROM readings r JOIN metrics m ON m.id = r.metric WHERE m.unit = 'stars'"
READER = """
import sqlite3, sys, threading
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(sys.argv[1] + '/libpagefold')
db = sqlite3.connect('file:shop?vfs=pagefold', uri=True)
timer = threading.Timer(10, db.interrupt); timer.daemon = True; timer.start()
print(db.execute(sys.argv[2]).fetchall())
"""
server, local = serve("data"), sqlite3.connect(":memory:")
connect(server.url, "shop").executescript(FILL)
local.executescript(FILL)
began = time.monotonic()
rows = local.execute(QUERY).fetchall()
print(f"plain SQLite gives {len(rows)} rows in {time.monotonic() - began:.3f} s")

began, peak = time.monotonic(), 0
reader = spawn([sys.executable, "-c", READER, BIN, QUERY], stdout=subprocess.PIPE, text=True)
while reader.poll() is None and time.monotonic() < began + LIMIT:
    peak = max(peak, peak_memory(reader))
    time.sleep(0.02)
if reader.poll() is None:
    verdict(True, f"the query has run for {LIMIT} s, the last 10 of them after an interrupt, and has taken {peak} MB")
answer = reader.stdout.read().strip()
verdict(
    answer != str(rows) or peak > 250,
    "the query gave {} rows in {:.1f} s, with {} MB".format(
        "the same" if answer == str(rows) else "other", time.monotonic() - began, peak
    ),
)
