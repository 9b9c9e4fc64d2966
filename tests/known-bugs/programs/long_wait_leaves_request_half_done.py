#!/usr/bin/python3
"""A request commits, and its next transaction waits for the exclusive lock for longer than `busy_timeout`. It is left half done, with an error.

In the control the other writer lets go in time.
Cause: the middleware can't repeat a request that has saved something, and its wait for the lock ends with the program's own timeout.
"""
from lib import *

serve()
out = must(with_python_package('''
    import io, threading, pagefold, pagefold.sqlalchemy, sqlalchemy
    from sqlalchemy import text
    sqlalchemy.dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    engine = sqlalchemy.create_engine('sqlite+pagefold:///shop', connect_args={'timeout': 1})
    rival = pagefold.connect('shop', isolation_level=None, check_same_thread=False)
    rival.executescript('CREATE TABLE payment(stall); CREATE TABLE orders(stall)')

    @pagefold.sqlalchemy.RetryMiddleware
    def buy(environ, start):
        with engine.begin() as db:
            db.execute(text('INSERT INTO payment VALUES (:stall)'), environ)
        rival.execute('BEGIN EXCLUSIVE'), environ['release'].start()
        with engine.begin() as db:
            db.execute(text('INSERT INTO orders VALUES (:stall)'), environ)
        return []

    for stall in 0, 3:
        release = threading.Timer(stall, rival.rollback)
        try: buy({'wsgi.input': io.BytesIO(), 'stall': stall, 'release': release}, lambda *_: None)
        except sqlalchemy.exc.OperationalError as error: assert 'locked' in str(error), error
        release.join()
    print([[stall for stall, in rival.execute('SELECT * FROM ' + table)] for table in ('payment', 'orders')])
'''))
payments, orders = eval(out)
need(0 in orders, 'the control failed: ' + out)
verdict(payments != orders, 'the stalls of requests whose payment is saved: %s; whose order is: %s' % (payments, orders))
