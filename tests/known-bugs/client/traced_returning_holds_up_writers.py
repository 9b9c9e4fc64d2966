#!/usr/bin/python3
"""On a connection with its own trace callback, a lone INSERT ... RETURNING keeps out the writers of other tables until it is reset.

With many such connections the line outlasts `busy_timeout`, and a writer can be busy time after time. In the control there is no callback.
Cause: such a connection is validated by pages, and only the exclusive lock can then make sure that a row which has been given is saved.
"""
from lib import *

serve('--force-rows')


def write_beside_open_row(name, is_traced):
    app, other = connect(name), connect(name, timeout=0.5)
    app.executescript('CREATE TABLE t(id INTEGER PRIMARY KEY); CREATE TABLE u(x); INSERT INTO t VALUES (1); INSERT INTO u VALUES (1)')
    is_traced and app.set_trace_callback(len)
    add = 'INSERT INTO t VALUES (?), (?) RETURNING id'
    for first in range(2, 20, 2):
        app.execute(add, [first, first + 1]).fetchall()
    cursor = app.execute(add, [20, 21])
    need(cursor.fetchone() == (20,), 'no row')
    outcome = attempt(other, 'UPDATE u SET x = 2')
    cursor.close()
    return outcome


control = write_beside_open_row('control', False)
need(not failed(control), 'with no callback, the other writer got %s' % control)
outcome = write_beside_open_row('d', True)
verdict(failed(outcome), 'the writer of another table got %s' % outcome)
