#!/usr/bin/python3
"""SQLAlchemy: a request commits, then reads and writes again, loses a conflict, and is left half done with an error.

It can't be repeated after its first commit, so its later transactions should take the lock. One that a session begins by itself for a
read does so only from a place in the program that this process has already seen lead to a write. The second request is the control.
Cause: `Transaction._must_lock` in clients/python/pagefold/_early.py. To lock for every such read would lock nearly every request.
"""
from lib import *

serve()
out = must(with_python_package('''
    import io, sqlite3, pagefold, pagefold.sqlalchemy, sqlalchemy
    from sqlalchemy import orm, text
    sqlalchemy.dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    engine = sqlalchemy.create_engine('sqlite+pagefold:///shop')
    rival = pagefold.connect('shop', isolation_level=None, timeout=0.3)
    rival.executescript('CREATE TABLE stock AS SELECT 100 AS n; CREATE TABLE payment(request); CREATE TABLE orders(request)')

    @pagefold.sqlalchemy.RetryMiddleware
    def buy(environ, start):
        with orm.Session(engine) as session:
            session.execute(text('INSERT INTO payment VALUES (:id)'), environ), session.commit()
            n = session.scalar(text('SELECT n FROM stock'))
            try: rival.execute('UPDATE stock SET n = n - 10')
            except sqlite3.OperationalError: pass  # the request has the lock
            session.execute(text('UPDATE stock SET n = :n'), {'n': n - 1})
            session.execute(text('INSERT INTO orders VALUES (:id)'), environ), session.commit()
        start('200 OK', [])
        return []

    for request in 1, 2:
        try: buy({'wsgi.input': io.BytesIO(), 'id': request}, lambda *_: None)
        except sqlalchemy.exc.OperationalError: pass
    print([[request for request, in rival.execute('SELECT * FROM ' + table)] for table in ('payment', 'orders')])
'''))
payments, orders = eval(out)
need(payments.count(2) == orders.count(2) == 1, 'the control failed: ' + out)
verdict(payments != orders, 'requests whose payment is saved: %s; whose order is: %s' % (payments, orders))
