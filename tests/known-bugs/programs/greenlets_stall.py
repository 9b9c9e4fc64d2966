#!/usr/bin/python3
"""Under gevent, requests that change one row and yield inside their transactions stop their whole process for seconds.

Threads that pass a baton as they sleep stand for greenlets here. The control has no baton.
Cause: a transaction waits for its turn inside SQLite, which does not yield. The one whose turn it is can't run meanwhile.
"""
from lib import *

serve()
out = must(with_python_package('''
    import threading, time, pagefold
    from concurrent.futures import ThreadPoolExecutor
    pagefold.connect('shop').executescript('CREATE TABLE stock AS SELECT 100 AS n')

    def sell(baton):
        db = pagefold.connect('shop', isolation_level=None)

        def work():
            [(n,)] = db.execute('SELECT n FROM stock')
            baton.release()
            time.sleep(0.05)
            baton.acquire()
            db.execute('UPDATE stock SET n = ?', (n - 1,))

        with baton:
            pagefold.transaction(db, work, timeout=60)

    def seconds(at_once):
        began = time.monotonic()
        list(ThreadPoolExecutor(5).map(sell, [threading.Semaphore(at_once)] * 5))
        return time.monotonic() - began

    print([seconds(5), seconds(1)])
'''))
control, greenlets = eval(out)
need(control < 2, 'the control failed: ' + out)
verdict(greenlets > 3, 'five transactions of 50 ms took %.1f s, and %.1f s in real threads' % (greenlets, control))
