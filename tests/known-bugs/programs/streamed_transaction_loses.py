#!/usr/bin/python3
"""A streamed response's transaction that reads, yields and then writes has given up the lock, and can leave its request half done."""
from lib import *

serve()
out = must(with_python_package('''
    import io, subprocess, pagefold, pagefold.sqlalchemy, sqlalchemy
    sqlalchemy.dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    engine = sqlalchemy.create_engine('sqlite+pagefold:///shop')
    pagefold.connect('shop').executescript('CREATE TABLE seats AS SELECT 99 AS n; CREATE TABLE payments(a)')

    def application(environ, start_response):
        with engine.begin() as db: db.exec_driver_sql('INSERT INTO payments VALUES (1)')
        start_response('200 OK', [])
        with engine.begin() as db:
            n = db.exec_driver_sql('SELECT n FROM seats').scalar()
            yield b'paid'
            db.exec_driver_sql('UPDATE seats SET n = %d' % (n - 1))

    try:
        for _ in pagefold.sqlalchemy.RetryMiddleware(application)({'wsgi.input': io.BytesIO()}, lambda *_: None):
            subprocess.run(['sqlite3', ':memory:', '.load ' + pagefold.EXTENSION, '.open file:shop?vfs=pagefold', '.timeout 3000', 'UPDATE seats SET n = 10'])
        print('booked')
    except sqlalchemy.exc.OperationalError as error: print('paid and not booked' if pagefold.is_busy(error) else error)
'''))
verdict(out == 'paid and not booked', out)
