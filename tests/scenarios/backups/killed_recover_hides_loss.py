#!/usr/bin/python3
"""If `recover` is killed and run again, neither run says that a database came back without its newest commits, and the second
exits with 0.

Promises D44 (damage is named, and makes `recover` fail) and D42 (it says what it lost). docs/recovery.md: "It prints up to what
time each was recovered. If it is interrupted, run it again." The commit store is lost, and the newest pack of shop is damaged.
`recover` brings shop back at an earlier version, and is stopped with Ctrl-C while it works on the other databases. It has
printed nothing. The second run counts shop among those that "the cluster had already", and succeeds, even with --verify. The
lost commits were acknowledged and folded, so a backup could have repaired them.

Cause: the report is only in the command's memory, and is printed at the end (cli/src/commands/recover.rs:88-105). A later run
says nothing of a database that is present (recovery/src/recover/plan.rs:58), or that is adopted and has yet to be named (:49).
Showed 3 times of 3.

Control: the first run is not interrupted.
"""

import glob
import json
import os
import signal

from rig.by_url import connect, elsewhere, must, names, pf, serve, spawn, write
from rig.etcd import etcd
from rig.processes import kill_tree
from rig.script import CONTROL, TMP, give_up, verdict

store = etcd("etcd")
STORES = "--etcd", store.url, "--packs", TMP + "/packs"
server = serve("server", "127.0.0.1:0", *STORES)
url, OTHERS = server.url, [(f"other{n:.0f}") for n in range(300)]
FILL = "INSERT INTO t WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < %d) SELECT randomblob(1000) FROM c"
# Databases come back in the order of their ids, so shop is one with a low id.
for name in OTHERS:
    db = connect(url, name)
    db.execute("CREATE TABLE t(x)"), db.close()
listed = sorted((json.loads(must(url, "info", name, "--json")) for name in OTHERS), key=lambda row: row["id"])
shop, folder = listed[0]["name"], "{}/packs/{}/".format(TMP, listed[0]["id"])


def packs():
    return set(glob.glob(folder + "**/*.pack", recursive=True))


write(url, shop, FILL % 5000), must(url, "gc", shop)
older = packs()
write(url, shop, FILL % 500), must(url, "gc", shop)
newest = packs() - older
newest and older <= packs() or give_up("the second commit has no pack of its own")
must(url, "backup", "--to", TMP + "/backup")  # this folds them all

kill_tree(server), kill_tree(store)
for pack in newest:
    os.truncate(pack, 100)
etcd("new-etcd", store)
server = serve("server", server.address, *STORES)
first = spawn(url, "recover", "--yes")
while first.poll() is None and shop not in names(url):
    pass
if not CONTROL:
    first.send_signal(signal.SIGINT)
first.wait()
CONTROL or first.returncode < 0 or give_up("the first run was too quick")
print(f"The first run ended with {first.returncode:.0f}, and said: {first.said()[-400:]!r}")
second = pf(url, "recover", "--yes", "--verify")
print(f"The second ended with {second.returncode:.0f}, and said: {(second.stdout + second.stderr)[-300:]!r}")
count = elsewhere(url, shop, "SELECT count(*) FROM t")
count == [[5000]] or give_up(f"shop has {count}")
is_told = first.returncode > 0 or second.returncode > 0 or shop + " " in first.said() + second.stderr
verdict(
    not is_told,
    "{} has 5000 of its 5500 rows, and {}".format(shop, "a run has said so" if is_told else "no run has named it or failed"),
)
