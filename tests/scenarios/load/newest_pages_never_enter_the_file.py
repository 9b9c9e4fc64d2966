#!/usr/bin/python3
"""A database that is larger than its share of the disk cache must get the rows that are read from that disk, and not from S3.

Control: the readers want the oldest quarter of the rows.
"""

import os
import random
import shutil
import threading
import time

from rig.processes import stop
from rig.relays import import_large, start_cluster
from rig.script import CONTROL, verdict
from rig.stores import connect

SIZE, HOT, DELAY = 3000000, 800000, 0.02
os.environ["PAGEFOLD_CACHE"] = "1MB"
[server] = start_cluster(1, "--cache", "8MB", "--disk-cache", "120MB", s3=DELAY)
import_large("shop", SIZE)
stop(server.process)
shutil.rmtree(server.data + "/cache")
server.start()
first = 1 if CONTROL else SIZE - HOT


def read(until):
    db = connect("shop", timeout=60)
    db.execute("PRAGMA cache_size = 200")
    while (began := time.monotonic()) < until:
        db.execute("SELECT note FROM t WHERE id = ?", [first + random.randrange(HOT)]).fetchall()
        times.append(time.monotonic() - began)
        time.sleep(0.005)


for seconds in 30, 10:  # the first round warms the caches up
    times = []
    threads = [threading.Thread(target=read, args=[time.monotonic() + seconds]) for _ in range(16)]
    for it in threads:
        it.start()
    for it in threads:
        it.join()
slow, metrics = sum(it > DELAY for it in times) / len(times), server.metrics()
verdict(
    slow > 0.25,
    "once warm, {:.0f}% of {} reads waited for S3. The file of current pages had {:.0f} MB, and had served {:.0f} pages".format(
        100 * slow, len(times), metrics.get("present_bytes", 0) / 1e6, metrics.get("present_reads_total", 0)
    ),
)
