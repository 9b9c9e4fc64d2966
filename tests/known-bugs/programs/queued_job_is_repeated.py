#!/usr/bin/python3
"""The retry middleware serves a request again after it has put a job in a queue, which commits only later. So that is saved twice.

The control says `note_effects()` first. Cause: appending to a list, like sending a message, is an effect that no driver sees.
"""
from lib import *

serve()
out = must(with_python_package('''
    import io, multiprocessing, sqlite3, pagefold, pagefold.sqlalchemy, sqlalchemy
    sqlalchemy.dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    shop, db = sqlalchemy.create_engine('sqlite+pagefold:///shop'), pagefold.connect('shop', isolation_level=None, timeout=0.3)
    db.executescript('CREATE TABLE stock AS SELECT 100 AS n; CREATE TABLE payment(how)')

    def sell():
        try: db.execute('UPDATE stock SET n = n - 10')
        except sqlite3.OperationalError: pass  # the request has the lock

    @pagefold.sqlalchemy.RetryMiddleware
    def buy(environ, start):
        if how == 'control': pagefold.note_effects()
        queue.append(how)
        with shop.begin() as connection:
            n = connection.exec_driver_sql('SELECT n FROM stock').scalar()
            if queue.count(how) == 1: another_server.apply(sell)
            connection.exec_driver_sql('UPDATE stock SET n = ?', (n - 1,))
        return []

    queue = []
    with multiprocessing.get_context('fork').Pool(1) as another_server:
        for how in 'control', 'queue':
            buy({'wsgi.input': io.BytesIO()}, lambda *_: None)
    db.executemany('INSERT INTO payment VALUES (?)', zip(queue))
    print(dict(db.execute('SELECT how, count(*) FROM payment GROUP BY 1')))
'''))
counts = eval(out)
need(counts['control'] == 1, 'the control failed: ' + out)
verdict(counts['queue'] > 1, 'payments that one request saved: %d' % counts['queue'])
