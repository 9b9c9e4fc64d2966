#!/usr/bin/python3
"""After a request's first commit, a write outside a transaction that calls a function of the program's can lose, and is not run again."""
from lib import *

serve()
out = must(with_python_package('''
    import logging, subprocess, django, pagefold
    from django.conf import settings
    settings.configure(ROOT_URLCONF=__name__, ALLOWED_HOSTS=['*'], SECRET_KEY='x', MIDDLEWARE=['pagefold.django.middleware.RetryMiddleware'],
                       DATABASES={'default': {'ENGINE': 'pagefold.django', 'NAME': 'shop'}})
    django.setup(); logging.disable()
    from django.db import connection
    from django.http import HttpResponse
    from django.test import Client
    from django.urls import path

    def one(_):
        if not calls:
            subprocess.run(['sqlite3', ':memory:', '.load ' + pagefold.EXTENSION, '.open file:shop?vfs=pagefold', '.timeout 3000', 'UPDATE seats SET n = 10'])
        calls.append(1)
        return 1

    def view(request):
        connection.cursor().execute('INSERT INTO payments VALUES (1)')
        connection.connection.create_function('one', 1, one)
        connection.cursor().execute('UPDATE seats SET n = n * 2 - one(n)')
        return HttpResponse()

    urlpatterns, calls = [path('', view)], []
    pagefold.connect('shop').executescript('CREATE TABLE seats AS SELECT 99 AS n; CREATE TABLE payments(a)')
    print(Client(raise_request_exception=False).post('/').status_code, connection.cursor().execute('SELECT count(*) FROM payments').fetchone()[0])
'''))
verdict(out == '500 1', 'status, and payments: ' + out)
