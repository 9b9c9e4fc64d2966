#!/usr/bin/python3
"""Beside other writers, a table or index that is made after BEGIN IMMEDIATE can leave hundreds of free pages.

Nothing is lost. The control begins with BEGIN EXCLUSIVE. Without SQLite's private memory, an attached database does the same as BEGIN IMMEDIATE.
Cause: such a transaction has begun in a padded file. Its new root can't be renumbered, so it stays behind the padding, which becomes free pages.
"""
from lib import *

serve()


def free_pages(kind):
    app, one, two = connect(kind), connect(kind), connect(kind)
    app.execute('CREATE TABLE t(n)')
    for number in range(8):
        overlap(one, two)
        app.executescript('BEGIN %s; CREATE TABLE t%d(n); COMMIT' % (kind, number))
    need(elsewhere(kind, 'PRAGMA integrity_check') == [('ok',)], 'the database is damaged')
    return elsewhere(kind, 'PRAGMA freelist_count')[0][0]


left, control = free_pages('immediate'), free_pages('exclusive')
need(control < 100, 'the control left %d free pages' % control)
verdict(left >= 100, '8 new tables left %d free pages, and %d under the lock' % (left, control))
