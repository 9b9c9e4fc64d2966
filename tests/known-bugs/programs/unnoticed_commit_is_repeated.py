#!/usr/bin/python3
"""The retry middleware serves a request again after something was committed for it, so that is saved twice, with no error.

  - bare: the view commits on a connection from `pagefold.connect` or `sqlite3.connect`, which reports to nobody.
  - late: a queue commits the view's job only after the view has failed, and so gets it twice.
  - other request: the job is committed by code that runs as part of another request.
The control is a thread that commits while the view waits for it.
Cause: `Attempt.may_have_saved` in clients/python/pagefold/_attempt.py knows only of its own commits, and of those outside any request so far.
"""
from lib import *

serve()
out = must(with_python_package('''
    import contextvars, io, sqlite3, threading, pagefold, pagefold.sqlalchemy, sqlalchemy
    sqlalchemy.dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    shop, ledger = (sqlalchemy.create_engine('sqlite+pagefold:///' + name) for name in ('shop', 'ledger'))
    rival, bare = (pagefold.connect(name, isolation_level=None, timeout=0.3) for name in ('shop', 'ledger'))
    rival.execute('CREATE TABLE stock AS SELECT 100 AS n'), bare.execute('CREATE TABLE payment(how)')
    serve = lambda view: pagefold.sqlalchemy.RetryMiddleware(lambda *_: view() or [])({'wsgi.input': io.BytesIO()}, lambda *_: None)

    def pay():
        with ledger.begin() as connection:
            connection.exec_driver_sql('INSERT INTO payment VALUES (?)', (how,))

    def in_thread(job):
        thread = threading.Thread(target=contextvars.Context().run, args=[job])
        thread.start(), thread.join()

    def buy():
        with shop.connect() as connection:
            n = connection.exec_driver_sql('SELECT n FROM stock').scalar()
            ways[how]()
            if how not in overtaken:
                overtaken.add(how), rival.execute('UPDATE stock SET n = n - 10')
            connection.exec_driver_sql('UPDATE stock SET n = ?', (n - 1,)), connection.commit()

    queue, overtaken = [], set()
    ways = {'control': lambda: in_thread(pay), 'bare': lambda: bare.execute("INSERT INTO payment VALUES ('bare')"),
            'late': lambda: queue.append(pay), 'other request': lambda: in_thread(lambda: serve(pay))}
    for how in ways:
        try: serve(buy)
        except (sqlalchemy.exc.OperationalError, sqlite3.OperationalError): pass
        while queue:
            in_thread(queue.pop())
    print(dict(bare.execute('SELECT how, count(*) FROM payment GROUP BY 1')))
'''))
counts = eval(out)
need(counts.pop('control', 0) == 1, 'the control failed: ' + out)
verdict(any(count > 1 for count in counts.values()), 'payments that one request saved: %s' % counts)
