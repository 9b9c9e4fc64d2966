#!/usr/bin/python3
"""With `writers=one` or `lock_transactions()`, a SQLAlchemy session that has repeated an empty query must write under the lock.

Control: it asks once.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    import threading, time, sqlalchemy as sa, sqlalchemy.dialects, sqlalchemy.orm
    sa.dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    if sys.argv[2] == 'many': pagefold.lock_transactions()
    session = sa.orm.Session(sa.create_engine('sqlite+pagefold:///shop?writers=' + sys.argv[2]))
    def poll(): session.scalar(sa.text('SELECT line FROM log'))
    poll()
    # A poll takes the lock, which it gives up after five seconds.
    if sys.argv[2] == 'many' and not CONTROL: time.sleep(5.1)
    if not CONTROL: poll()
    session.execute(sa.text('UPDATE stock SET n = n - 1'))
    other = threading.Thread(target=rival, args=['UPDATE stock SET n = n + 50'])
    other.start(), other.join(1.5)
    try: session.commit(); print('saved')
    except sa.exc.OperationalError as error: print(error.orig)
    session.close(), other.join()
"""
told = [must(py(PROGRAM, writers)) for writers in ("one", "many")]
verdict(told != ["saved"] * 2, f"the commits were told {told}")
