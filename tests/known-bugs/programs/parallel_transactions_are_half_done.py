#!/usr/bin/python3
"""Under Django's RetryMiddleware, a view that runs two transactions in two threads at once is left half done when one commits and the other loses.

The control awaits one after the other. Cause: both have read before either commits, and the lock for one would keep the other out.
"""
from lib import *

serve()
out = must(with_python_package('''
    import asyncio, collections, functools, logging, multiprocessing, time, django
    from asgiref.sync import sync_to_async
    from django.conf import settings
    settings.configure(ROOT_URLCONF=__name__, ALLOWED_HOSTS=['*'], SECRET_KEY='x', MIDDLEWARE=['pagefold.django.middleware.RetryMiddleware'],
                       DATABASES={'default': {'ENGINE': 'pagefold.django', 'NAME': 'shop'}})
    django.setup(); logging.disable()
    from django.core.handlers.asgi import ASGIHandler
    from django.db import connection, transaction
    from django.http import HttpResponse
    from django.urls import path

    @functools.partial(sync_to_async, thread_sensitive=False)
    @transaction.atomic
    def book(who):
        cursor = connection.cursor()
        [(n,)] = cursor.execute('SELECT n FROM seats').fetchall()
        time.sleep(0.002)
        cursor.execute('UPDATE seats SET n = %s', [n - 1]); cursor.execute('INSERT INTO legs VALUES (%s)', [who])

    async def view(request, how, who):
        if how == 'gather': await asyncio.gather(book(how + who), book(how + who))
        else: await book(how + who); await book(how + who)
        return HttpResponse()

    urlpatterns, site = [path('<how>/<who>', view)], ASGIHandler()

    async def ask(how, who):
        body = asyncio.Queue(); body.put_nowait({'type': 'http.request'})
        await site({'type': 'http', 'method': 'GET', 'path': '/%s/%s' % (how, who), 'headers': []}, body.get, asyncio.Queue().put)

    def server(how, n):
        for i in range(60): asyncio.run(ask(how, '%d-%d' % (n, i)))

    for sql in 'seats AS SELECT 9999 AS n', 'legs(who)': connection.cursor().execute('CREATE TABLE ' + sql)
    halves = {}
    for how in 'control', 'gather':
        connection.close()
        with multiprocessing.get_context('fork').Pool(5) as pool: pool.starmap(server, [(how, n) for n in range(5)], 1)
        legs = collections.Counter(who for who, in connection.cursor().execute('SELECT who FROM legs').fetchall() if who.startswith(how))
        halves[how] = len(legs), sum(n != 2 for n in legs.values())
    print(halves)
'''))
halves = eval(out)
need(halves['control'] == (300, 0), 'the control failed: ' + out)
verdict(halves['gather'][1], 'of %d requests, %d were left half done' % halves['gather'])
