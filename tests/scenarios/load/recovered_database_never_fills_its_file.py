#!/usr/bin/python3
"""After a recovery, whose versions leap ahead, the file of current pages must hold the pages that have changed since.

Control: the database is not recovered.
"""

import os
import random
import time
import urllib.request

from rig.by_url import connect, must, serve
from rig.programs import free_address
from rig.script import CONTROL, TMP, give_up, verdict

ROWS, OPTIONS = 40000, ["--cache", "4MB", "--metrics", metrics := free_address()]
os.environ["PAGEFOLD_CACHE"] = "1MB"
server = serve("first", "127.0.0.1:0", *OPTIONS)
connect(server.url, "shop").executescript(f"""CREATE TABLE t(id INTEGER PRIMARY KEY, n, pad);
    WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {ROWS})
    INSERT INTO t SELECT i, 2, randomblob(980) FROM s""")
if not CONTROL:
    must(server.url, "backup", "--to", TMP + "/backup")
    server.terminate()
    server.wait()
    server = serve("second", "127.0.0.1:0", *OPTIONS)
    must(server.url, "recover", "--from", TMP + "/backup", "--yes")
db = connect(server.url, "shop", timeout=30)
db.execute("UPDATE t SET n = 3")
must(server.url, "gc", "shop")


def read(seconds):
    """Returns how many rows it has read, the MB that the server has written meanwhile, and its seconds of processor time."""

    def used():
        written = int(dict(line.split() for line in open(f"/proc/{server.pid}/io"))["wchar:"])
        return written >> 20, sum(map(int, open(f"/proc/{server.pid}/stat").read().split()[13:15])) / os.sysconf("SC_CLK_TCK")

    before, until, count = used(), time.monotonic() + seconds, 0
    while time.monotonic() < until:
        db.execute("SELECT n FROM t WHERE id = ?", [random.randint(1, ROWS)]).fetchall() == [(3,)] or give_up("a wrong row")
        count += 1
        time.sleep(0.003)
    return [count] + [after - it for after, it in zip(used(), before, strict=False)]


read(15)
count, written, seconds = read(10)
lines = urllib.request.urlopen(f"http://{metrics}/metrics").read().decode().splitlines()
(held,) = [float(line.split()[1]) / 1e6 for line in lines if line.startswith("pagefold_present_bytes")]
verdict(
    held < 20,
    f"the file has {held:.0f} MB of 41, and for {count} reads of single rows the server wrote {written} MB and took "
    f"{seconds:.1f} s",
)
