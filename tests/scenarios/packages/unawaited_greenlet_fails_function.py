#!/usr/bin/python3
"""Under gevent, a function is busy if it starts a job that writes through SQLAlchemy and does not wait for it.

No other process writes. Promise: frameworks.md, "a process's greenlets take turns on a database, in `transaction(fn)` too".
Cause: `wait_for_greenlets` lets whatever `is_helping` go first, so the job takes the lock. The control starts the job afterwards.
"""

from rig.applications import MODE, shop
from rig.packages import must, with_python_package
from rig.script import verdict

db = shop()
PROGRAM = """
    from gevent import monkey; monkey.patch_all()
    import sys, threading, time
    from sqlalchemy import create_engine, dialects, text
    from pagefold.sqlalchemy import transaction
    dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    engine, control = create_engine('sqlite+pagefold:///shop'), sys.argv[1] == 'control'
    def restock():
        with engine.begin() as connection: connection.execute(text('UPDATE stock SET n = n + 50'))
    job = threading.Thread(target=restock)
    def sell(connection):
        n = connection.scalar(text('SELECT n FROM stock'))
        control or job.start()
        time.sleep(0.05)
        connection.execute(text('UPDATE stock SET n = :n'), {'n': n - 1})
    try: transaction(engine, sell); print('saved')
    except Exception as error: print(str(error).splitlines()[0])
    control and job.start()
    job.join()
"""
outcome = must(with_python_package(PROGRAM, MODE))
verdict(outcome != "saved", f"the function ended with: {outcome}; the stock is {db.execute('SELECT n FROM stock').fetchall()}")
