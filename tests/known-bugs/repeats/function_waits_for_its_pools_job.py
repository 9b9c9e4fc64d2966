#!/usr/bin/python3
"""A function waits for its own lock if it gives a write to an older `multiprocessing.pool.ThreadPool`.

Cause: only new threads and the jobs of a `ThreadPoolExecutor` are known to work for it. The control uses such an executor.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

shop()
outcome = must(
    py("""
    from concurrent.futures import ThreadPoolExecutor
    from multiprocessing.pool import ThreadPool
    db, pool = pagefold.connect('shop'), (ThreadPoolExecutor if CONTROL else ThreadPool)(1)
    def log(line): pagefold.connect('shop', isolation_level=None, timeout=2).execute('INSERT INTO log VALUES (?)', [line])
    def sell():
        db.execute('UPDATE stock SET n = n - 1')
        list(pool.map(log, ['sold']))
    try: pagefold.transaction(db, sell); print('saved')
    except Exception as error: print(error)
""")
)
verdict(outcome != "saved", f"the function ended with: {outcome}")
