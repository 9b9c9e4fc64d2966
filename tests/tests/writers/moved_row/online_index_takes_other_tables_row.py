#!/usr/bin/python3
"""While a partial index on `a` is built, a long row is updated, moves to `b`, and is updated so that it would match.

It takes each of the three commits in a round of its own. The proxy alters no byte, and only holds the builder's requests to
arrange that. The worker first uses up the free list, so that SQLite gives the row the same pages again.

Control: the row is inserted before it is deleted, so it gets other pages.
"""

import json
import os
import time

from rig.connections import SERIES, failed
from rig.lone import connect, elsewhere
from rig.network import Link
from rig.programs import serve
from rig.script import CONTROL, need, verdict

server = serve()
db = connect("db", "&writers=one", check_same_thread=False)
db.executescript(
    "BEGIN; CREATE TABLE a(id INTEGER PRIMARY KEY, body, k); CREATE TABLE b(id INTEGER PRIMARY KEY, body, k); CREATE "
    "TABLE junk(x);"
    + SERIES % 300000
    + "INSERT INTO a SELECT i, zeroblob(20), 1000 + i FROM q;"
    + "".join(
        SERIES % 6 + ("INSERT INTO {} SELECT {:.0f} + i, printf('%.*c', 8000, 'x'), -10 FROM q;").format(*(it))
        for it in (("a", 400000), ("b", 0))
    )
    + "COMMIT"
)
ROW = 400006


def move():
    db.execute("BEGIN IMMEDIATE")
    db.execute("INSERT INTO junk(rowid, x) VALUES (1, zeroblob(4600))")
    while free := db.execute("PRAGMA freelist_count").fetchall()[0][0]:
        db.execute("INSERT INTO junk VALUES (zeroblob(?))", [free * 4092 + 500])
    db.execute("UPDATE junk SET x = zeroblob(500) WHERE rowid = 1")
    (row,) = db.execute("SELECT * FROM a WHERE id = ?", [ROW]).fetchall()
    steps = [("DELETE FROM a WHERE id = ?", [ROW]), ("INSERT INTO b VALUES (?, ?, ?)", row)]
    for step in reversed(steps) if CONTROL else steps:
        db.execute(*step)
    db.execute("COMMIT")


def update(table, k):
    return db.executescript(f"BEGIN IMMEDIATE; UPDATE {table} SET k = {k:.0f} WHERE id = {ROW:.0f}; COMMIT")


steps = [lambda: update("a", -20), move, lambda: update("b", 30)]


class Gate(Link):
    def carry(self, source, sink, is_upward):
        try:
            while data := source.recv(1 << 20):
                if is_upward:
                    self.sent += len(data)
                    time.sleep(len(data) / 8e6)
                    # A round begins with a short request that has a ceiling of u32::MAX.
                    if self.sent > 1 << 20 and len(data) < 300 and b"\xff" * 4 in data and steps:
                        steps.pop(0)(), time.sleep(0.06)
                sink.sendall(data)
        except OSError:
            pass


direct = os.environ["PAGEFOLD_URL"]
os.environ["PAGEFOLD_URL"] = Gate(server.port, 0).url
built = elsewhere("db", "CREATE INDEX by_k ON a(k) WHERE k > 0", "PRAGMA pagefold_stats")
os.environ["PAGEFOLD_URL"] = direct
need(not steps and not failed(built), (len(steps), built))
counts = [elsewhere("db", f"SELECT count(k) FROM a {how} WHERE k > 0") for how in ("NOT INDEXED", "INDEXED BY by_k")]
verdict(
    counts[0] != counts[1],
    ("the table has {} such rows and its index {} (built online: {:.0f}); integrity_check: {}").format(
        *counts, json.loads(built[0][0])["online_indexes"], elsewhere("db", "PRAGMA integrity_check(3)")
    ),
)
