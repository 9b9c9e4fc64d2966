"""`transaction(fn)` leaves only a few threads at a database that does not serve. The argument is its server's process id."""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from itertools import islice

import pagefold

pagefold.connect("shop").execute("CREATE TABLE t(x)")
pagefold.transaction(pagefold.connect("other"), int)
connections = [pagefold.connect("shop", timeout=0.1, check_same_thread=False) for _ in range(20)]
os.kill(int(sys.argv[1]), signal.SIGSTOP)
time.sleep(0.2)
with ThreadPoolExecutor(len(connections)) as pool:
    calls = [
        pool.submit(pagefold.transaction, db, lambda db=db: db.execute("INSERT INTO t VALUES (1)"), timeout=120)
        for db in connections
    ]
    try:
        refused = [call.exception() for call in islice(as_completed(calls, timeout=60), 12)]
    finally:
        os.kill(int(sys.argv[1]), signal.SIGCONT)
assert all(pagefold.is_busy(error) for error in refused), refused
assert sum(call.exception() is None for call in calls) == 8
assert connections[0].execute("SELECT count(*) FROM t").fetchall() == [(8,)]
