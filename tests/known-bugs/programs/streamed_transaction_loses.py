#!/usr/bin/python3
"""Under both Python middlewares, the transactions of a streamed response take no lock, and the request is left half done.

The view saves a payment, and the generator of its body books a seat, while a rival tries to write. The control runs the generator in the view.
"""
from lib import *

serve()
out = must(with_python_package("""
    import logging, subprocess, django, pagefold, pagefold.sqlalchemy, sqlalchemy
    from django.conf import settings
    settings.configure(ROOT_URLCONF=__name__, ALLOWED_HOSTS=['*'], SECRET_KEY='x', MIDDLEWARE=['pagefold.django.middleware.RetryMiddleware'],
                       DATABASES={'default': {'ENGINE': 'pagefold.django', 'NAME': 'shop', 'OPTIONS': {'timeout': 60}}})
    django.setup(); logging.disable()
    from django.core.handlers.wsgi import WSGIHandler
    from django.db import connection, transaction
    from django.http import StreamingHttpResponse
    from django.urls import path
    from wsgiref.util import setup_testing_defaults
    sqlalchemy.dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    engine = sqlalchemy.create_engine('sqlite+pagefold:///shop?timeout=60')
    pagefold._attempt._LONGEST_HOLD = 600

    def book(execute, how):
        [(n,)] = execute('SELECT n FROM seats').fetchall()
        subprocess.run(['sqlite3', ':memory:', '.load ' + pagefold.EXTENSION, '.open file:shop?vfs=pagefold', '.timeout 500', 'UPDATE seats SET n = n * 2'])
        execute('UPDATE seats SET n = %d' % (n - 1)); execute("INSERT INTO orders VALUES ('%s')" % how)

    def view(request, how):
        connection.cursor().execute("INSERT INTO payments VALUES ('%s')" % how)
        def body():
            yield b'paid'
            with transaction.atomic(): book(connection.cursor().execute, how)
        return StreamingHttpResponse(list(body()) if 'control' in how else body())

    def application(environ, start_response):
        how = environ['PATH_INFO'][1:]
        with engine.begin() as db: db.exec_driver_sql("INSERT INTO payments VALUES ('%s')" % how)
        def body():
            yield b'paid'
            with engine.begin() as db: book(db.exec_driver_sql, how)
        start_response('200 OK', [])
        return list(body()) if 'control' in how else body()

    urlpatterns, db, got = [path('<how>', view)], pagefold.connect('shop'), {}
    db.executescript('CREATE TABLE seats AS SELECT 99 AS n; CREATE TABLE payments(how); CREATE TABLE orders(how)')
    for how in 'django-control', 'sqlalchemy-control', 'django', 'sqlalchemy':
        site = WSGIHandler() if 'django' in how else pagefold.sqlalchemy.RetryMiddleware(application)
        setup_testing_defaults(environ := {'PATH_INFO': '/' + how})
        try: list(site(environ, lambda *_: None))
        except Exception as error: assert pagefold.is_busy(error), error
        got[how] = [db.execute('SELECT count(*) FROM %s WHERE how = ?' % table, [how]).fetchall()[0][0] for table in ('payments', 'orders')]
    print(got)
"""))
got = eval(out)
need(got['django-control'] == got['sqlalchemy-control'] == [1, 1], 'the control failed: ' + out)
verdict(any(paid != booked for paid, booked in got.values()), 'payments and orders: Django %(django)s, SQLAlchemy %(sqlalchemy)s' % got)
