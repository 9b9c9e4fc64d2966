#!/usr/bin/python3
"""After a failure has ended a transaction, ROLLBACK succeeds even though a later write has committed by itself.

The application is told of the failure, carries on, and rolls back. On a local file that ROLLBACK fails with "no transaction is
active", which shows that the write was not undone.

Cause: Machine::stand_in gives any ROLLBACK an empty transaction until the next BEGIN. If it did not, one request's write between
another's failure and its ROLLBACK would stop TypeORM from ever committing again (journal/bugs/typeorm-stops-committing.md).
"""
import rig.c_interface  # noqa: F401
from rig.connections import attempt, connect, failed
from rig.programs import serve
from rig.script import need, verdict

serve()
a, b = connect('d'), connect('d')
b.executescript('CREATE TABLE t(n); INSERT INTO t VALUES (0); CREATE TABLE log(n)')
a.executescript('BEGIN; UPDATE t SET n = n + 1')
b.execute('UPDATE t SET n = n + 10')
need(failed(attempt(a, 'COMMIT')) and failed(attempt(a, 'SELECT * FROM t')), 'the transaction did not fail')
write, rollback = attempt(a, 'INSERT INTO log VALUES (1)'), attempt(a, 'ROLLBACK')
saved = b.execute('SELECT * FROM log').fetchall()
verdict(saved and not failed(rollback), 'the INSERT gave %r and ROLLBACK %r; saved: %r' % (write, rollback, saved))
