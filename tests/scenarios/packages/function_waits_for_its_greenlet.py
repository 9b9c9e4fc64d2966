#!/usr/bin/python3
"""Under gevent, a function stalls for the busy timeout if a thread that it has started writes through SQLAlchemy.

Cause: `wait_for_greenlets` has that thread, which is a greenlet, wait for the function. The control has real threads.
"""

from rig.applications import MODE, shop
from rig.packages import must, with_python_package
from rig.script import verdict

shop()
PROGRAM = """
    import sys
    from gevent import monkey; sys.argv[1] == 'control' or monkey.patch_all()
    import threading, time
    from sqlalchemy import create_engine, dialects, text
    from pagefold.sqlalchemy import transaction
    dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    engine = create_engine('sqlite+pagefold:///shop')
    def log():
        with engine.begin() as connection: connection.execute(text('INSERT INTO log VALUES (1)'))
    def sell(connection):
        connection.execute(text('UPDATE stock SET n = n - 1'))
        thread = threading.Thread(target=log); thread.start(); thread.join()
    began = time.monotonic(); transaction(engine, sell); print(time.monotonic() - began)
"""
took = float(must(with_python_package(PROGRAM, MODE)))
verdict(took > 3, f"the function took {took:.2f} s")
