#!/usr/bin/python3
"""With a busy timeout of ten minutes, a lone write fails with SQLITE_SCHEMA beside a migration that goes on for four.

Here an authorizer makes the next step of the migration whenever the write is prepared.
It needs Debian's SQLite, which allows 25 tries.
Cause: the pauses between those tries come to 284 s in all, however long the busy timeout is.
"""
import itertools
import sqlite3
import time

from rig.programs import serve_at as serve
from rig.script import need, verdict
from rig.stores import connect

serve(7433)
app, other, steps, outcome = connect('d', timeout=600), connect('d'), itertools.count(), 'through'
need(('MAX_SCHEMA_RETRY=25',) in app.execute('PRAGMA compile_options').fetchall(), 'this SQLite has another limit than 25 tries')
app.executescript('CREATE TABLE t(n); INSERT INTO t VALUES (0)')
start = time.time()


def migrate(action, *_):
    if action == sqlite3.SQLITE_UPDATE and time.time() - start < 240:
        other.execute(f'CREATE TABLE step{next(steps)}(a)')
    return sqlite3.SQLITE_OK


app.set_authorizer(migrate)
try:
    app.execute('UPDATE t SET n = n + 1')
except sqlite3.Error as error:
    outcome = error.sqlite_errorname
verdict(outcome == 'SQLITE_SCHEMA', f'the write got {outcome} after {time.time() - start:.0f} s, with a timeout of 600 s')
