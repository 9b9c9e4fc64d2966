"""`locks --end` says "This hold has ended" for a holder of the last release, and the transaction is saved: its gateway runs
the batch again, and its extension commits an attached file.
Promise: monitoring.md, "Who holds the lock".

Control: the holders are of this release.
"""

import json
import os
import sqlite3

from rig.by_url import connect, must, say, serve
from rig.connections import one, start_python
from rig.gateway import Stream, gateway, statement, transaction
from rig.programs import previous, using
from rig.script import BIN, CONTROL, TMP, in_thread, verdict

COUNT = "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 10000000) SELECT count(*) FROM c"
HOLDER = """
    db = connect('mail')
    db.execute(f"ATTACH '{sys.argv[1]}' AS other")
    for sql in 'BEGIN TRANSACTION locked', 'SELECT * FROM orders', 'INSERT INTO other.mail VALUES (1)':
        db.execute(sql).fetchall()
    print('holding'), input()
    try:
        db.commit()
    except sqlite3.Error as error:
        print(error)
"""
os.environ["PAGEFOLD_URL"] = url = serve("server").url
shop, mail, local = connect(url, "shop", timeout=60), connect(url, "mail", timeout=60), sqlite3.connect(TMP + "/local.db")
for db in shop, mail:
    db.executescript("CREATE TABLE orders(n); INSERT INTO orders VALUES (1), (2)")
local.execute("CREATE TABLE mail(n)")
with using(BIN if CONTROL else previous()):
    door, holder = gateway(), start_python(HOLDER, TMP + "/local.db")


def has_ended(name):
    done = say(url, "locks", name, "--end")
    return done.returncode == 0 and "has ended" in done.stdout


holder.stdout.readline()
is_ended = has_ended("mail")
holder.communicate("\n")
wrong = ["an attached file"] * (is_ended and one(local, "SELECT count(*) FROM mail") > 0)

batch = transaction(statement(f"DELETE FROM orders WHERE n < ({COUNT})"), begin="BEGIN EXCLUSIVE")
thread = in_thread(Stream(door.port, "shop").send, batch)
while thread.is_alive() and not json.loads(must(url, "locks", "shop", "--json")):
    thread.join(0.02)
is_ended = has_ended("shop")
thread.join()
wrong += ["a gateway's batch"] * (is_ended and one(shop, "SELECT count(*) FROM orders") == 0)
verdict(bool(wrong), f"saved after `locks --end` had succeeded: {wrong}")
