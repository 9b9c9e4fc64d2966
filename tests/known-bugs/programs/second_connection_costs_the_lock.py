#!/usr/bin/python3
"""Under the middleware, a transaction gives its lock up for a write on the request's own second connection, and can then lose.

It gets a busy error, and nothing of it is saved. The control has no second connection.
A second SQLAlchemy session that reads while the first has the lock, and writes after the first has ended, can lose too.
Cause: a lock belongs to one connection. It is handed on only for a write, and a commit ends it, so it is never handed back.
"""
from rig.applications import serve
from rig.packages import must, with_python_package
from rig.script import need, verdict

PROGRAM = """
    import contextlib, sqlite3, sys, pagefold, pagefold.sqlalchemy, sqlalchemy
    sqlalchemy.dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    pagefold.lock_transactions()
    engine = sqlalchemy.create_engine('sqlite+pagefold:///' + sys.argv[1])
    rival = pagefold.connect(sys.argv[1], isolation_level=None, timeout=1)
    rival.executescript('CREATE TABLE stock AS SELECT 100 AS n; CREATE TABLE log(line)')
    try:
        with engine.begin() as first:
            n = first.exec_driver_sql('SELECT n FROM stock').scalar()
            if sys.argv[1] != 'control':
                with engine.begin() as second: second.exec_driver_sql('INSERT INTO log VALUES (1)')
            with contextlib.suppress(sqlite3.OperationalError): rival.execute('UPDATE stock SET n = n / 2')
            first.exec_driver_sql('UPDATE stock SET n = ?', (n - 1,))
        print('saved')
    except sqlalchemy.exc.OperationalError as error: print(error.orig)
"""
SECOND_SESSION = """
    import threading, time, pagefold, pagefold.sqlalchemy, sqlalchemy
    sqlalchemy.dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    pagefold.lock_transactions()
    engine = sqlalchemy.create_engine('sqlite+pagefold:///sessions')
    rival = pagefold.connect('sessions', isolation_level=None, check_same_thread=False)
    rival.executescript('CREATE TABLE stock AS SELECT 100 AS n')
    try:
        with engine.connect() as first, engine.connect() as second:
            first.exec_driver_sql('SELECT n FROM stock').scalar()
            n = second.exec_driver_sql('SELECT n FROM stock').scalar()
            first.commit()
            threading.Thread(target=rival.executescript, args=['BEGIN IMMEDIATE; UPDATE stock SET n = n / 2; COMMIT']).start()
            time.sleep(0.5)
            second.exec_driver_sql('UPDATE stock SET n = ?', (n - 1,)), second.commit()
        print('saved')
    except sqlalchemy.exc.OperationalError as error: print(error.orig)
"""
serve()
need(must(with_python_package(PROGRAM, "control")) == "saved", "the control failed")
outcome = must(with_python_package(PROGRAM, "shop"))
second = must(with_python_package(SECOND_SESSION))
verdict({outcome, second} != {"saved"}, f"the first transaction ended with: {outcome}; a second session with: {second}")
