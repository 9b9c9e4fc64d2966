#!/usr/bin/python3
"""Under the middleware or `lock_transactions()`, a thread that only reads costs its function the lock, and that is then busy.

Cause: the thread's SQLAlchemy session asks for the lock at its first read, and so takes up the function's offer.
The control has no such thread.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

shop()
outcome = must(
    py("""
    import time
    from concurrent.futures import ThreadPoolExecutor
    from sqlalchemy import create_engine, text
    from sqlalchemy.dialects import registry
    from sqlalchemy.orm import sessionmaker
    from pagefold.sqlalchemy import transaction
    registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    pagefold.lock_transactions()
    Session, rivals = sessionmaker(create_engine('sqlite+pagefold:///shop')), []
    def look():
        with Session() as session:
            return session.scalar(text('SELECT count(*) FROM log'))
    def sell(session):
        n = session.scalar(text('SELECT n FROM stock'))
        CONTROL or ThreadPoolExecutor().submit(look).result()
        rivals or rivals.append(subprocess.Popen(['sqlite3', ':memory:', '.load ' + pagefold.EXTENSION,
            '.open file:shop?vfs=pagefold', '.timeout 9000', 'UPDATE stock SET n = n + 50']))
        time.sleep(0.5)
        session.execute(text('UPDATE stock SET n = :n'), {'n': n - 1})
    try: transaction(Session, sell); print('saved')
    except Exception as error: print(str(error).splitlines()[0])
    rivals[0].wait()
""")
)
verdict(outcome != "saved", f"the function ended with: {outcome}")
