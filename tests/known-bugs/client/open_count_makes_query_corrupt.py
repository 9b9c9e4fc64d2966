#!/usr/bin/python3
"""With `auto_vacuum`, PAGEFOLD_SQLITE_INTERNALS=off and a trace callback, a query beside an open `page_count` gives a false SQLITE_CORRUPT.

The control has fetched the count first.
Cause: the count's page 1 leaves out the free pages, and only our trace callback can keep other statements from it.
"""
import os
os.environ['PAGEFOLD_SQLITE_INTERNALS'] = 'off'
from lib import *

serve()


def beside_count(name, is_open):
    app = connect(name)
    app.executescript('PRAGMA auto_vacuum = FULL; CREATE TABLE old AS SELECT zeroblob(200000); CREATE TABLE t AS SELECT randomblob(50000); DROP TABLE old')
    app.set_trace_callback(lambda sql: None)
    app.execute('SELECT count(*) FROM t').fetchall()
    cursor = app.execute('PRAGMA page_count')
    is_open or cursor.fetchall()
    return attempt(app, 'SELECT count(*) FROM t')


need(beside_count('control', False) == [(1,)], 'the control failed')
outcome = beside_count('open', True)
verdict('CORRUPT' in outcome, 'the query gives %s' % outcome)
