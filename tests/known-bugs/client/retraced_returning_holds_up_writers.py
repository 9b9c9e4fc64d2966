#!/usr/bin/python3
"""On a connection whose trace callback is set again before each statement, a lone INSERT ... RETURNING keeps out the writers of other tables until it is reset.

With many such connections the line outlasts `busy_timeout`, and a writer can be busy time after time. In the control the callback is set once.
Cause: the first statement after each new callback is validated by pages, and only the exclusive lock can then make sure that a row which has been given is saved.
"""
import rig.c_interface  # noqa: F401
from rig.connections import attempt, connect, failed
from rig.programs import serve
from rig.script import need, verdict

serve('--force-rows')


def write_beside_open_row(name, is_set_again):
    app, other = connect(name), connect(name, timeout=0.5)
    app.executescript('CREATE TABLE t(id INTEGER PRIMARY KEY); CREATE TABLE u(x); INSERT INTO t VALUES (1); INSERT INTO u VALUES (1)')
    app.set_trace_callback(len)
    add = 'INSERT INTO t VALUES (?), (?) RETURNING id'
    for first in range(2, 20, 2):
        is_set_again and app.set_trace_callback(len)
        app.execute(add, [first, first + 1]).fetchall()
    is_set_again and app.set_trace_callback(len)
    cursor = app.execute(add, [20, 21])
    need(cursor.fetchone() == (20,), 'no row')
    outcome = attempt(other, 'UPDATE u SET x = 2')
    cursor.close()
    return outcome


control = write_beside_open_row('control', False)
need(not failed(control), 'with a callback that was set once, the other writer got %s' % control)
outcome = write_beside_open_row('d', True)
verdict(failed(outcome), 'the writer of another table got %s' % outcome)
