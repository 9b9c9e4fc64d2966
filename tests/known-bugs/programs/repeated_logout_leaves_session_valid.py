#!/usr/bin/python3
"""Under `retry`, a Django logout whose first attempt loses leaves the session valid. A login that loses answers 400, with its transaction saved.

The rollback undoes the change to the session's row, but the session in memory has already forgotten its key. The controls have no conflict.
"""
from lib import *

serve(None, '--turn-lease', '0')
out = must(with_python_package('''
    import logging, subprocess, django, pagefold
    from django.conf import settings
    settings.configure(ROOT_URLCONF=__name__, ALLOWED_HOSTS=['*'], SECRET_KEY='x', DATABASES={'default': {'ENGINE': 'pagefold.django', 'NAME': 'shop'}},
                       INSTALLED_APPS=['django.contrib.auth', 'django.contrib.contenttypes', 'django.contrib.sessions'],
                       MIDDLEWARE=['django.contrib.sessions.middleware.SessionMiddleware', 'django.contrib.auth.middleware.AuthenticationMiddleware'])
    django.setup(); logging.disable()
    from django.contrib import auth
    from django.contrib.auth.models import User
    from django.core.management import call_command
    from django.db import connection, transaction
    from django.http import HttpResponse
    from django.test import Client
    from django.urls import path

    @pagefold.retry
    @transaction.atomic
    def view(request, how):
        auth.logout(request) if how == 'out' else auth.login(request, User.objects.get())
        [(n,)] = connection.cursor().execute('SELECT n FROM visits').fetchall()
        if rivals and rivals.pop():
            subprocess.run(['sqlite3', ':memory:', '.load ' + pagefold.EXTENSION, '.open file:shop?vfs=pagefold', '.timeout 3000', 'UPDATE visits SET n = n * 2 + 1'], check=True)
        connection.cursor().execute('UPDATE visits SET n = %d' % (n + 1))
        return HttpResponse()

    urlpatterns = [path('who', lambda request: HttpResponse(request.user.username)), path('<how>', lambda request, how: (request.user.pk, view(request, how))[1])]
    call_command('migrate', verbosity=0)
    connection.cursor().execute('CREATE TABLE visits AS SELECT 0 AS n')
    ann, got = User.objects.create(username='ann'), []
    for loses in False, True:
        (client := Client()).force_login(ann)
        (copy := Client()).cookies['sessionid'] = client.cookies['sessionid'].value
        rivals = [loses]; out = client.post('/out').status_code
        rivals = [loses]; got.append((out, copy.get('/who').content.decode(), client.post('/in').status_code))
    print(got)
'''))
control, got = eval(out)
need(control == (200, '', 200), 'the control failed: ' + out)
verdict(got != control, 'the logout answered %d, its cookie is still that of %r, and the login answered %d' % got)
