#!/usr/bin/python3
"""After a busy commit that also wrote an attached local file, `sqlite3_exec` of ROLLBACK TO gives SQLITE_DONE, which is an error there.

The control writes no local file.
Cause, from reading: our journal ends with the super-journal's name by then, and SQLite stops playing it back with that code.
"""
from lib import *

serve('--turn-lease', '0s')
os.chdir(TMP)


def after_lost_commit(name, *more):
    other = connect(name)
    other.executescript('CREATE TABLE stock(n); INSERT INTO stock VALUES (9)')
    app = Db(name)
    overlap(app, other)
    for sql in "ATTACH './%s.db' AS aux" % name, 'CREATE TABLE aux.outbox(n)', 'SAVEPOINT a', 'SELECT n FROM stock', 'UPDATE stock SET n = 8', *more:
        app.execute(sql)
    other.execute('UPDATE stock SET n = 7')
    need(failed(attempt(app, 'RELEASE a')), 'the commit was not busy')
    return S.sqlite3_exec(app.p, b'ROLLBACK TO a', None, None, None)


need(after_lost_commit('control') == 0, 'the control failed')
code = after_lost_commit('both', 'INSERT INTO outbox VALUES (1)')
verdict(code != 0, 'ROLLBACK TO gave code %d' % code)
