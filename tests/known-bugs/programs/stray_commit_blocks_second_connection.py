#!/usr/bin/python3
"""SQLAlchemy: once any background job has committed, a request's `begin()` block keeps out the request's own second connection.

The block only reads, and the write beside it waits for its busy timeout and fails. The first request, with no such job, is the control.
Cause: `must_lock` in clients/python/pagefold/_attempt.py goes by `may_have_saved`. `withLock` in clients/node/driver.js does the same.
"""
from lib import *

serve()
out = must(with_python_package('''
    import io, threading, pagefold, pagefold.sqlalchemy, sqlalchemy
    from sqlalchemy import text
    sqlalchemy.dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    engine = sqlalchemy.create_engine('sqlite+pagefold:///shop?timeout=1')
    pagefold.connect('shop').executescript('CREATE TABLE stock AS SELECT 100 AS n; CREATE TABLE log(line)')

    def log():
        with engine.begin() as db: db.execute(text('INSERT INTO log VALUES (1)'))

    @pagefold.sqlalchemy.RetryMiddleware
    def report(environ, start):
        if environ['job']:
            job = threading.Thread(target=log); job.start(); job.join()
        with engine.begin() as db:
            db.scalar(text('SELECT n FROM stock'))
            log()
        start('200 OK', [])
        return []

    for job in False, True:
        try: report({'wsgi.input': io.BytesIO(), 'job': job}, lambda *_: None), print('served')
        except sqlalchemy.exc.OperationalError as error: print(error.orig)
''')).splitlines()
need(out[0] == 'served', 'the control failed: %s' % out)
verdict(out[1] != 'served', 'the request after a background commit: ' + out[1])
