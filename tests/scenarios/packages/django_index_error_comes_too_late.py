#!/usr/bin/python3
"""A Django migration that tries to add an index, and goes on if that fails, gets the error inside its `try`.

The backend holds indexes back until the migration's end, so as to build them beside other writers.
"""

from rig.applications import py, serve
from rig.script import verdict

serve()
PROGRAM = """
    import django
    from django.conf import settings
    settings.configure(DATABASES={'default': {'ENGINE': 'pagefold.django.sqlite3', 'NAME': 'shop'}}); django.setup()
    from django.db import DatabaseError, connection
    connection.cursor().executescript('CREATE TABLE orders(guest); INSERT INTO orders VALUES (1), (1)')
    for indexes in (
        ['INDEX a ON orders(guest)', 'INDEX "A" ON orders(guest)'],
        ['INDEX a ON orders(guest)'],
        ['INDEX b ON orders(random())'],
        ['UNIQUE INDEX c ON orders(guest)'],
    ):
        with connection.schema_editor() as editor:
            try:
                for index in indexes:
                    editor.execute('CREATE ' + index)
            except DatabaseError:
                print('caught')
"""
done = py(PROGRAM)
verdict(done.stdout.split() != ["caught"] * 4 or done.returncode != 0, done.stdout + done.stderr[-500:])
