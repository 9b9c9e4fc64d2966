#!/usr/bin/python3
"""One relay that can't reach the pack store must not stop a database's writers, while its owner is well.

Control: with no relays, the same cut on a server that is not the owner.
"""

import random
import sqlite3
import time

from rig.connections import why
from rig.relays import PACKS, await_relays, roles, start_cluster
from rig.script import CONTROL, give_up, in_thread, verdict
from rig.stores import connect

RELAYS, CUT = 0 if CONTROL else 2, 45
servers = start_cluster(3, "--relays", RELAYS, "--cache", "8MiB", "--disk-cache", "16MiB", s3=0)
db = connect("shop", timeout=60)
db.execute("CREATE TABLE t(id INTEGER PRIMARY KEY, n, body)")
db.execute("""WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 20000)
    INSERT INTO t SELECT i, 0, randomblob(2000) FROM s""")
owner, relays = await_relays(servers, "shop", RELAYS, lambda: db.execute("SELECT max(id) FROM t").fetchall())
commits, errors = [], []


def write(number):
    other = connect("shop", f"&writers=one&token=client{number}", timeout=60)
    while True:
        try:
            other.execute("BEGIN IMMEDIATE")
            other.execute("UPDATE t SET n = n + 1 WHERE id = ?", [random.randint(1, 20000)])
            other.execute("COMMIT")
            commits.append(time.monotonic())
        except sqlite3.Error as error:
            errors.append(f"{error.sqlite_errorname}: {why(other)}")
            other.rollback()
        time.sleep(0.02)


for number in range(6):
    in_thread(write, number)
time.sleep(4)
victim = (
    max(relays, key=lambda it: it.metrics()["relayed_commits_total"]) if relays else next(it for it in servers if it is not owner)
)
if errors or len(commits) < 20:
    give_up(f"the writers did not work before the fault: {errors[:1]}")
victim.ignore(PACKS)
began = time.monotonic()
time.sleep(CUT)
times = [began, *(it for it in commits if it > began), time.monotonic()]
longest = max(later - earlier for earlier, later in zip(times, times[1:], strict=False))
if roles(servers, "shop")[0] is not owner:
    give_up("the database has moved")
print("errors:", len(errors), set(errors))
verdict(
    errors or longest > 10,
    f"with {RELAYS} relays and one other server cut off from S3 for {CUT} s: {len(times) - 2} commits, {len(errors)} errors, "
    f"and {longest:.0f} s without a commit",
)
