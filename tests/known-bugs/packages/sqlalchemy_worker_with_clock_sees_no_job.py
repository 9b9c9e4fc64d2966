#!/usr/bin/python3
"""A SQLAlchemy worker that polls on one session, with the time as a parameter, never sees another job once it has found none.

On a local file it does. Cause: the session keeps the snapshot of its first query, so that its commit is validated against all
that it has read. It gets a new one only if it repeats its only query exactly.

Control: the worker rolls back after each poll.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

shop()
found = must(
    py("""
    import sqlalchemy as sa, sqlalchemy.dialects, sqlalchemy.orm, time
    sa.dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    session = sa.orm.Session(sa.create_engine('sqlite+pagefold:///shop'))
    def poll():
        line = session.scalar(sa.text('SELECT line FROM log WHERE line < :now'), {'now': time.time()})
        if CONTROL: session.rollback()
        return line
    poll(), poll(), rival('INSERT INTO log VALUES (7)')
    print(poll())
""")
).split()
verdict(found != ["7"], f"the worker found {found}")
