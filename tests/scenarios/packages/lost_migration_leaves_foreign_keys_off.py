#!/usr/bin/python3
"""After a Django migration has lost at its COMMIT, its connection goes on with foreign keys off, and saves orphans.

Django's SQLite schema editor turns them off, and on again only after a commit that succeeds. On a local file another writer
fails a statement instead, after which they are turned on. `DatabaseSchemaEditor.__exit__`
(clients/python/pagefold/django/_schema.py) has a `finally` for that only on its path for online indexes. It concerns a process
that changes the schema and then goes on serving. The control has no other writer.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

db = shop("CREATE TABLE sales(stock_id REFERENCES stock);")
PROGRAM = """
    import django
    from django.conf import settings
    settings.configure(DATABASES={'default': {'ENGINE': 'pagefold.django', 'NAME': 'shop'}}); django.setup()
    from django.db import DatabaseError, connection
    try:
        with connection.schema_editor() as editor:
            editor.execute('INSERT INTO log SELECT n FROM stock')
            if not CONTROL:
                rival('UPDATE stock SET n = n + 50')
            editor.execute('ALTER TABLE stock ADD COLUMN price DEFAULT 0')
    except DatabaseError as error:
        print('the migration:', error, end='; ')
    try:
        connection.cursor().execute('INSERT INTO sales VALUES (99)')
        print('a sale of nothing was saved')
    except DatabaseError as error:
        print(error)
"""
told = must(py(PROGRAM))
verdict(bool(db.execute("PRAGMA foreign_key_check").fetchall()), told)
