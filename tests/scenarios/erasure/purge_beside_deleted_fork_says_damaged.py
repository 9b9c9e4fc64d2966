#!/usr/bin/python3
"""A purge says "stored data is damaged" if a fork is deleted meanwhile, though the database and each fork can be read whole.

It is a race. The likely cause: `purge_relative` reads a pack that `drop --forever` has just freed, and gc.rs excuses only
`NotFound`. Control: the forks are dropped, but not for ever.
"""

import random
import threading
import time

from rig.by_url import must, pf, serve, write
from rig.script import CONTROL, verdict

url, end, errors, purges = serve("server").url, time.time() + 80, [], 0
write(url, "shop", "CREATE TABLE t(a)")


def churn(name):
    while time.time() < end and not errors:
        if pf(url, "fork", "shop", name).returncode == 0:
            time.sleep(random.random() / 10)
            must(url, "verify", name)
        pf(url, "drop", name, *([] if CONTROL else ["--forever", "--yes"]))


threads = [threading.Thread(target=churn, args=[name]) for name in "abcd"]
for thread in threads:
    thread.start()
while time.time() < end and not errors:
    write(url, "shop", "INSERT INTO t VALUES (randomblob(9000))")
    said, purges = pf(url, "gc", "shop", "--purge").stderr.strip(), purges + 1
    errors += [said] * ("damaged" in said)
for thread in threads:
    thread.join()
must(url, "verify", "shop")
verdict(bool(errors), f"{purges} purges gave {errors}")
