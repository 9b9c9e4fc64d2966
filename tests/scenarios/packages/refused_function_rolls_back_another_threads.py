#!/usr/bin/python3
"""A `transaction(fn)` that can't begin, since another thread just has on its connection, rolls that one's transaction back.

The other function's later writes are then saved without its earlier ones. In the control each thread has its own connection.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

THREADS = """
import sqlite3, threading
is_second_due, has_first_written, is_second_over = (threading.Event() for _ in range(3))
class Connection(sqlite3.Connection):
    def execute(self, sql, *values):
        if sql.startswith('BEGIN') and threading.current_thread() is second:
            is_second_due.set(), has_first_written.wait()
        return super().execute(sql, *values)
def connect():
    return pagefold.connect('shop', isolation_level=None, check_same_thread=False, factory=Connection, timeout=0.1)
def attempt(db, work):
    try:
        pagefold.transaction(db, work, timeout=0.1)
    except sqlite3.Error:
        pass
    is_second_over.set()
def write_twice():
    db.execute('INSERT INTO halves VALUES (1)')
    has_first_written.set(), is_second_over.wait()
    db.execute('INSERT INTO halves VALUES (2)')
db = connect()
db.execute('CREATE TABLE halves(n)')
(second := threading.Thread(target=attempt, args=(connect() if CONTROL else db, lambda: None))).start()
is_second_due.wait()
attempt(db, write_twice)
print(db.execute('SELECT n FROM halves').fetchall())
"""

shop()
saved = must(py(THREADS))
verdict(saved != "[(1,), (2,)]", f"of the first function's two rows, the table has {saved}")
