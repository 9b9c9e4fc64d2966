#!/usr/bin/python3
"""`set ids loose --exact` loses its connection while the pack store stalls. What `info` shows then must stay so.

Control: the server is restarted before the pack store goes on.
"""

import json
import signal
import threading
import time

from rig import programs
from rig.by_url import must, pf, serve, write
from rig.network import Link
from rig.processes import stop
from rig.script import CONTROL, need, verdict, wait_for
from rig.stores import small_s3

packs, bucket = small_s3(programs.free_port())
time.sleep(1)
STORES = "--packs", bucket, "--cache", "1MiB", "--disk-cache", "0"
address = programs.free_address()
server = serve("server", address, *STORES)
url = server.url
write(url, "shop", "BEGIN", *[f"CREATE TABLE t{n}(id INTEGER PRIMARY KEY, x DEFAULT '{'x' * 300}')" for n in range(300)],
      "INSERT INTO t1(x) VALUES (randomblob(8000000))", "COMMIT")  # fmt: skip
must(url, "gc", "shop")
stop(server)
server = serve("server", address, *STORES)


def ids():
    done = wait_for(lambda: (it := pf(url, "info", "shop", "--json")).returncode == 0 and it, 60)
    need(done, "the server does not serve")
    return json.loads(done.stdout)["ids"]


ids()
# This pushes the schema out of the cache.
write(url, "shop", "SELECT sum(length(hex(x))) FROM t1")
packs.send_signal(signal.SIGSTOP)
link = Link(server.port)
threading.Timer(1, link.cut).start()
words = "set shop ids loose --exact t1".split()
done = programs.tell(programs.pf(*words, PAGEFOLD_URL=link.url, PAGEFOLD_TIMEOUT="2"))
need(done.returncode, "the command did not need the pack store")
found = ids()
if CONTROL:
    server.kill()
    server.wait()
packs.send_signal(signal.SIGCONT)
if CONTROL:
    serve("server", address, *STORES)
time.sleep(5)
later = ids()
verdict(later != found, f"the command failed, and `ids` was found as {found}; now it is {later}")
