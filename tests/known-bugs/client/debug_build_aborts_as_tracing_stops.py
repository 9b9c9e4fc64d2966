#!/usr/bin/python3
"""SQLite 3.44 with SQLITE_DEBUG aborts the process if tracing is turned off while a statement is open.

Cause: it asserts that a statement which began with the profile event on ends with it on, and the extension turns that event on.
"""
import os, signal
from rig.c_interface import C, Db, P, S, use_sqlite
from rig.programs import serve
from rig.script import TMP, need, verdict
use_sqlite('SQLITE_WITH_DEBUG')
serve()


def has_aborted(name):
    if child := os.fork():
        return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == -signal.SIGABRT
    db, log = Db(name), C.CFUNCTYPE(C.c_int, C.c_uint, P, P, P)(lambda *_: 0)
    if name == ':memory:':
        # This takes the place of the extension's callback for good.
        S.sqlite3_trace_v2(db.p, 1, log, None)
    db.execute('CREATE TABLE t AS SELECT 1')
    query = db.prepare('SELECT * FROM t')
    query.step(), S.sqlite3_trace_v2(db.p, 0, None, None), query.reset()
    os._exit(0)


os.chdir(TMP)
need(not has_aborted(':memory:'), 'SQLite aborts by itself')
verdict(has_aborted('traced'), 'the process was aborted')
