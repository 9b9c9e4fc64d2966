#!/usr/bin/python3
"""Under the middleware or `lock_transactions()`, a job that a function starts runs without the lock, and its commit is busy.

The job reads and then writes, and the function does not wait for it. Its rival comes only after the function has committed.
Cause: `prepare` in _locking.py begins a session without the lock if `_is_helping_holder`. The control starts the job afterwards.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

db = shop()
outcome = must(
    py("""
    import threading, time
    from sqlalchemy import create_engine, dialects, text
    from sqlalchemy.orm import sessionmaker
    from pagefold.sqlalchemy import transaction
    dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    pagefold.lock_transactions()
    Session = sessionmaker(create_engine('sqlite+pagefold:///shop'))
    def restock():
        with Session() as session:
            n = session.scalar(text('SELECT n FROM stock'))
            time.sleep(0.5)
            try: session.execute(text('UPDATE stock SET n = :n'), {'n': n + 50}); session.commit(); print('saved')
            except Exception as error: print(str(error).splitlines()[0])
    job = threading.Thread(target=restock)
    def sell(session):
        session.execute(text('INSERT INTO log VALUES (1)'))
        CONTROL or job.start()
        time.sleep(0.1)
    transaction(Session, sell)
    CONTROL and job.start()
    time.sleep(0.1); rival('UPDATE stock SET n = n - 1'); job.join()
""")
)
verdict(outcome != "saved", f"the job ended with: {outcome}; the stock is {db.execute('SELECT n FROM stock').fetchall()}")
