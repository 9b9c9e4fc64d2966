#!/usr/bin/python3
"""SQLAlchemy: a request saves an object, reloads it and changes it again, loses a conflict, and is left half done with an error.

Such a reload takes the lock only from a place in the program that this process has already seen lead to a write. The second request is the control.
Cause: `Transaction.is_worth_locking` in clients/python/pagefold/_early.py. To lock for every reload would lock nearly every request.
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

    class Stock(orm.declarative_base()):
        __tablename__ = 'stock'
        rowid, n = orm.mapped_column(sqlalchemy.Integer, primary_key=True), orm.mapped_column(sqlalchemy.Integer)

    @pagefold.sqlalchemy.RetryMiddleware
    def buy(environ, start):
        with orm.Session(engine) as session:
            stock = session.get(Stock, 1)
            stock.n -= 1
            session.execute(text('INSERT INTO payment VALUES (:id)'), environ), session.commit()
            stock.n -= 1
            try: rival.execute('UPDATE stock SET n = n - 10')
            except sqlite3.OperationalError: pass  # the request has the lock
            session.execute(text('INSERT INTO orders VALUES (:id)'), environ), session.commit()
        return []

    for request in 1, 2:
        try: buy({'wsgi.input': io.BytesIO(), 'id': request}, lambda *_: None)
        except sqlalchemy.exc.OperationalError: pass
    print([[request for request, in rival.execute('SELECT * FROM ' + table)] for table in ('payment', 'orders')])
'''))
payments, orders = eval(out)
need(payments.count(2) == orders.count(2) == 1, 'the control failed: ' + out)
verdict(payments != orders, 'requests whose payment is saved: %s; whose order is: %s' % (payments, orders))
