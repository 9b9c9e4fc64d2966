#!/usr/bin/python3
"""Beside other writers, a table or index that is made on a connection with an attached database can leave hundreds of free pages.

Nothing is lost. The control makes the same tables on a connection with nothing attached.
Cause: such a change begins in a padded file once the process has seen its statement write.
Its new root can't be renumbered, so it stays behind the padding, which becomes free pages.
"""
from lib import *

serve()
connect('second').execute('CREATE TABLE s(n)')


def free_pages(name, is_attached):
    app, one, two = connect(name), connect(name), connect(name)
    app.execute('CREATE TABLE t(n)')
    is_attached and app.execute("ATTACH 'file:second?vfs=pagefold' AS second")
    for number in range(8):
        overlap(one, two)
        app.execute('INSERT INTO t VALUES (1)')
        app.execute('CREATE TABLE t%d(n)' % number)
    need(elsewhere(name, 'PRAGMA integrity_check') == [('ok',)], 'the database is damaged')
    return elsewhere(name, 'PRAGMA freelist_count')[0][0]


# One migration for each of two tenants: the first teaches the process that these statements write.
first, attached, control = free_pages('first', True), free_pages('attached', True), free_pages('control', False)
need(control < 100, 'the control left %d free pages' % control)
verdict(attached >= 100, '8 new tables left %d free pages, %d the first time, and %d with nothing attached' % (attached, first, control))
