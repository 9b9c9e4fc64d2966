#!/usr/bin/python3
"""With `writers=many`, a transaction that only reads is busy for as long as another connection has the lock.

It needs a plain `BEGIN`, and a first statement with which the same process has begun writes, so that it is taken for a writer.
In the control the writers begin with another statement than the reader.
"""

import threading
import time

import rig.lone  # noqa: F401
from rig.connections import attempt, connect
from rig.programs import serve
from rig.script import CONTROL, need, verdict

serve()
READ, HOLD = "SELECT n FROM prod WHERE id = 1", 1.5
holder, writer, reader = (connect("shop", "&writers=many", check_same_thread=False) for _ in range(3))
holder.executescript("CREATE TABLE prod(id INTEGER PRIMARY KEY, n); INSERT INTO prod VALUES (1, 0), (2, 0)")
for _ in range(100):
    writer.execute("BEGIN")
    writer.execute(READ + " LIMIT 1" * CONTROL).fetchall()
    writer.execute("UPDATE prod SET n = n + 1 WHERE id = 1")
    writer.execute("COMMIT")


def read():
    began = time.monotonic()
    reader.execute("BEGIN")
    answer = attempt(reader, READ)
    reader.execute("ROLLBACK")
    need(answer == [(100,)] or "database is locked" in answer, f"the reader was answered with {answer}")
    return answer != [(100,)], time.monotonic() - began


def hold():
    holder.execute("BEGIN EXCLUSIVE")
    holder.execute("UPDATE prod SET n = n + 1 WHERE id = 2")


reader.execute("PRAGMA busy_timeout = 300")
hold()
busy = sum(read()[0] for _ in range(10))
holder.execute("COMMIT")
reader.execute("PRAGMA busy_timeout = 10000")
waited = 0
for _ in range(4):
    hold()
    (release := threading.Timer(HOLD, holder.execute, ["COMMIT"])).start()
    waited += read()[1] > HOLD * 0.9
    release.join()
verdict(busy > 0 or waited > 1, f"behind the lock, {busy} of 10 readers were busy, and {waited} of the next 4 waited for it")
