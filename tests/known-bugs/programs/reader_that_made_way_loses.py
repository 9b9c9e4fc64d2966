#!/usr/bin/python3
"""SQLAlchemy: a request commits, reads, and writes only 2 s later. It has lost a conflict by then, and is left half done with an error.

Its read takes the lock, but gives that up after 1.5 s, since most such reads are followed by no write. The control comes
second, when the process knows that a write will follow.
Cause: `Transaction.make_way` in clients/python/pagefold/_attempt.py. It does the same for the request's own second connection.
"""
from lib import *

serve()
out = must(with_python_package('''
    import io, sqlite3, time, pagefold, pagefold.sqlalchemy, sqlalchemy
    from sqlalchemy import orm, text
    sqlalchemy.dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    engine = sqlalchemy.create_engine('sqlite+pagefold:///shop')
    rival = pagefold.connect('shop', isolation_level=None, timeout=0.3)
    rival.executescript('CREATE TABLE stock AS SELECT 100 AS n; CREATE TABLE payment(pause); CREATE TABLE orders(pause)')

    @pagefold.sqlalchemy.RetryMiddleware
    def buy(environ, start):
        with orm.Session(engine) as session:
            session.execute(text('INSERT INTO payment VALUES (:pause)'), environ), session.commit()
            n = session.scalar(text('SELECT n FROM stock'))
            time.sleep(environ['pause'])
            try: rival.execute('UPDATE stock SET n = n - 10')
            except sqlite3.OperationalError: pass  # the request has the lock
            session.execute(text('UPDATE stock SET n = :n'), {'n': n - 1})
            session.execute(text('INSERT INTO orders VALUES (:pause)'), environ), session.commit()
        return []

    for pause in 2, 0:
        try: buy({'wsgi.input': io.BytesIO(), 'pause': pause}, lambda *_: None)
        except sqlalchemy.exc.OperationalError: pass
    print([[pause for pause, in rival.execute('SELECT * FROM ' + table)] for table in ('payment', 'orders')])
'''))
payments, orders = eval(out)
need(0 in orders, 'the control failed: ' + out)
verdict(payments != orders, 'the pauses of requests whose payment is saved: %s; whose order is: %s' % (payments, orders))
