#!/usr/bin/python3
"""Django: with the middleware listed, a command that only reads, in `atomic` and in a pool's `atomic`, is busy with no writer
anywhere.

The control is on a local file, where readers share. The manual names the lock, and warns only of threads that
write. Cause: lock_if_listed gives every command's transactions the exclusive lock.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

shop()
out = must(
    py("""
    import django
    from concurrent.futures import ThreadPoolExecutor
    from django.conf import settings
    settings.configure(MIDDLEWARE=['pagefold.django.middleware.RetryMiddleware'], DATABASES={'default': {
        'ENGINE': 'django.db.backends.sqlite3' if CONTROL else 'pagefold.django', 'NAME': 'shop',
            'OPTIONS': {'timeout': 4}}}); django.setup()
    from django.db import Error, connection, transaction
    @transaction.atomic
    def count(): return connection.cursor().execute('SELECT count(*) FROM sqlite_schema').fetchall()
    try:
        with transaction.atomic(), ThreadPoolExecutor() as pool:
            count(), pool.submit(count).result(); print('done')
    except Error as error: print(error)
""")
)
verdict(out != "done", out)
