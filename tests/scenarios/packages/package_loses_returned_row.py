#!/usr/bin/python3
"""On a connection of our Python package, a row that a lone INSERT has given is not saved until the statement ends.

This also checks that rows which were put aside are given just as the others are. See journal/bugs/returned-row-is-not-saved.md.
"""

from rig.applications import serve
from rig.packages import must, with_python_package
from rig.script import verdict

PROGRAM = """
    import sqlite3, threading, pagefold
    sqlite3.register_converter('unpicklable', lambda text: (int(text), threading.Lock()))
    db = pagefold.connect('shop', isolation_level=None, detect_types=sqlite3.PARSE_COLNAMES)
    rival = pagefold.connect('shop', isolation_level=None)
    db.row_factory = sqlite3.Row
    db.execute('CREATE TABLE t(id INTEGER PRIMARY KEY, n)')
    rows = db.execute('INSERT INTO t WITH q(i) AS (SELECT 1 UNION SELECT i + 1 FROM q LIMIT 2500) '
                      'SELECT i, 0 FROM q RETURNING id')
    assert rows.fetchone()['id'] == 1
    if not rival.execute('SELECT * FROM t').fetchall():
        raise SystemExit(print('unsaved'))
    assert [row['id'] for row in [*rows.fetchmany(2), next(rows), *rows.fetchall()]] == list(range(2, 2501))
    assert rows.fetchone() is None and rows.rowcount == 2500
    rows.execute('UPDATE t SET n = 0 RETURNING id')
    assert [tuple(row) for row in rows.execute('SELECT 7')] == [(7,)]

    rows = db.execute('UPDATE t SET n = 1 RETURNING id AS "id [unpicklable]"')
    assert rival.execute('SELECT sum(n) FROM t').fetchall() == [(2500,)]
    assert [row[0][0] for row in iter(rows.fetchone, None)] == list(range(1, 2501))
    print('saved')
"""
serve()
outcome = must(with_python_package(PROGRAM))
verdict(outcome != "saved", f"the row that had been given was {outcome}")
