#!/usr/bin/python3
"""Under gevent, a job that a function starts after `note_effects()` stops the process for the busy timeout, and its write fails.

The function does not wait for it. Promise: frameworks.md, "greenlets take turns ... and one that waits lets the others run".
Cause: `is_helping` lets the job past `wait_for_greenlets` though the lock is no longer offered, so it waits inside SQLite.
The control starts the job after the commit.
"""

from rig.applications import MODE, shop
from rig.packages import must, with_python_package
from rig.script import verdict

db = shop()
PROGRAM = """
    from gevent import monkey; monkey.patch_all()
    import pagefold, sys, threading, time
    from sqlalchemy import create_engine, dialects, text
    from pagefold.sqlalchemy import transaction
    dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    engine, control = create_engine('sqlite+pagefold:///shop'), sys.argv[1] == 'control'
    def log():
        with engine.begin() as connection: connection.execute(text("INSERT INTO log VALUES ('mailed')"))
    job = threading.Thread(target=log)
    def sell(connection):
        connection.execute(text('UPDATE stock SET n = n - 1'))
        pagefold.note_effects()
        control or job.start()
        time.sleep(0.01)
    began = time.monotonic(); transaction(engine, sell); print(time.monotonic() - began)
    control and job.start()
    job.join()
"""
took = float(must(with_python_package(PROGRAM, MODE)))
lines = db.execute("SELECT * FROM log").fetchall()
verdict(took > 3 or not lines, f"the function took {took:.2f} s, and the job saved {lines}")
