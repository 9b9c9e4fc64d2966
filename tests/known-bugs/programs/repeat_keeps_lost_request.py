#!/usr/bin/python3
"""Under `retry`, Django's repeat starts with what the lost attempt has left in the request, and saves it with no error.

  before   `request.user` was loaded before the function, as by `login_required`
  wrapped  other middleware has put a second lazy object round it
  session  a value in `request.session`
Each view adds one "x". The controls have no conflict.
"""
from lib import *

serve(None, '--turn-lease', '0')
out = must(with_python_package("""
    import subprocess, django, pagefold
    from django.conf import settings
    settings.configure(ROOT_URLCONF=__name__, ALLOWED_HOSTS=['*'], SECRET_KEY='x', DATABASES={'default': {'ENGINE': 'pagefold.django', 'NAME': 'shop'}},
                       INSTALLED_APPS=['django.contrib.auth', 'django.contrib.contenttypes', 'django.contrib.sessions'],
                       MIDDLEWARE=['django.contrib.sessions.middleware.SessionMiddleware', 'django.contrib.auth.middleware.AuthenticationMiddleware'])
    django.setup()
    from django.contrib.auth.models import User
    from django.core.management import call_command
    from django.db import connection, transaction
    from django.http import HttpResponse
    from django.test import Client
    from django.urls import path
    from django.utils.functional import SimpleLazyObject

    @pagefold.retry
    @transaction.atomic
    def add(request, how):
        if how == 'session':
            request.session['cart'] = request.session.get('cart', '') + 'x'
        else:
            request.user.first_name += 'x'
            request.user.save()
        [(n,)] = connection.cursor().execute('SELECT n FROM visits').fetchall()
        if rivals and rivals.pop():
            subprocess.run(['sqlite3', ':memory:', '.load ' + pagefold.EXTENSION, '.open file:shop?vfs=pagefold', '.timeout 60000', 'UPDATE visits SET n = n * 2 + 1'], check=True)
        connection.cursor().execute('UPDATE visits SET n = %d' % (n + 1))

    def view(request, how):
        inner = request.user
        if how == 'before': inner.pk
        if how == 'wrapped': request.user = SimpleLazyObject(lambda: inner)
        add(request, how)
        return HttpResponse()

    urlpatterns, got = [path('<how>', view)], [{}, {}]
    call_command('migrate', verbosity=0)
    connection.cursor().execute('CREATE TABLE visits AS SELECT 0 AS n')
    for loses in False, True:
        for how in 'before', 'wrapped', 'session':
            (client := Client()).force_login(user := User.objects.create(username=how + str(loses)))
            rivals = [loses]; client.post('/' + how)
            got[loses][how] = client.session.get('cart', '') + User.objects.get(pk=user.pk).first_name
    print(got)
"""))
control, got = eval(out)
need(set(control.values()) == {'x'}, 'a control failed: ' + out)
verdict(got != control, 'one "x" was added, and what was saved is %s' % got)
