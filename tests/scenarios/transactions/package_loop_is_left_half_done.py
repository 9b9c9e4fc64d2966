"""A limit: a loop on `pagefold.connect` that saves each row of a query is busy once another process has changed the table.

That holds with Python's default `isolation_level`, and for `executemany` outside a transaction. A local file in WAL mode
must be busy at the same row, and keep the same rows.
"""

import sqlite3

from rig.connections import SERIES
from rig.lone import elsewhere
from rig.packages import package
from rig.programs import serve
from rig.script import TMP, need, verdict


def loop(db, rival, is_many):
    db.executescript("PRAGMA journal_mode = WAL; CREATE TABLE t(id INTEGER PRIMARY KEY, n, m)")
    db.executescript(SERIES % 20 + "INSERT INTO t SELECT i, 0, 0 FROM q")
    rows, outcome = db.execute("SELECT id FROM t"), "finished"
    try:
        for row in rows:
            if row == (3,):
                rival("UPDATE t SET m = 1 WHERE id = 5")
            sql = "UPDATE t SET n = 1 WHERE id = ?"
            db.executemany(sql, [row]) if is_many else db.execute(sql, row)
            db.commit()
    except sqlite3.OperationalError as error:
        outcome = f"{error} at row {row[0]}"
    rows.close(), db.rollback()
    return outcome, rival("SELECT id, n, m FROM t WHERE n OR m")


def compare(name, level, is_many):
    file = f"{TMP}/{name}.db"
    other = sqlite3.connect(file, isolation_level=None)
    control = loop(sqlite3.connect(file, isolation_level=level), lambda sql: other.execute(sql).fetchall(), is_many)
    need("locked" in control[0], "the local file was never busy")
    ours = loop(pagefold.connect(name, isolation_level=level), lambda sql: elsewhere(name, sql), is_many)
    return [] if ours == control else [f"{name}: Pagefold gave {ours}, and a local file {control}"]


serve(), package()
pagefold = __import__("pagefold")
differences = compare("default", "", False) + compare("many", None, True)
verdict(differences, str(differences))
