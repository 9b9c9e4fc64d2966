#!/usr/bin/python3
"""A SQLAlchemy worker that polls on one session never saw another job once it had found none. On a local file it does.

A session that has learnt anything else must keep its snapshot.

Control: the worker rolls back after each poll.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

shop()
found = must(
    py("""
    import sqlalchemy as sa, sqlalchemy.dialects, sqlalchemy.orm
    sa.dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    session = sa.orm.Session(sa.create_engine('sqlite+pagefold:///shop'))
    def poll():
        line = session.scalar(sa.text('SELECT line FROM log WHERE line < :now'), {'now': 99})
        if CONTROL: session.rollback()
        return line
    poll(), poll(), rival('INSERT INTO log VALUES (7)')
    print(poll())
    for before in [], ['SELECT n FROM stock'], ['SELECT n FROM stock WHERE n < 0']:
        session.rollback(), rival('DELETE FROM log')
        [session.scalar(sa.text(it)) for it in before], poll(), poll(), rival('INSERT INTO log VALUES (8)')
        print('old' if CONTROL and before else poll() or 'old')
""")
).split()
verdict(found != ["7", "8", "old", "old"], f"the worker found {found}")
