#!/usr/bin/python3
"""Under gevent, another greenlet's lone write on a bare connection takes a function's lock, and the function is then busy.

Cause: the lock is offered to its thread, which all greenlets share. In the control the write comes after the function.
"""

from rig.applications import MODE, shop
from rig.packages import must, with_python_package
from rig.script import verdict

shop()
PROGRAM = """
    from gevent import monkey; monkey.patch_all()
    import gevent, pagefold, sys, time
    def sell():
        db = pagefold.connect('shop')
        try: pagefold.transaction(db, lambda: (db.execute('UPDATE stock SET n = ?',
                    db.execute('SELECT n - 1 FROM stock').fetchall()[0]),
                    time.sleep(0.2))); print('saved')
        except Exception as error: print(error)
    def restock():
        time.sleep(1 if sys.argv[1] == 'control' else 0.1)
        pagefold.connect('shop', isolation_level=None).execute('UPDATE stock SET n = n + 50')
    gevent.joinall([gevent.spawn(sell), gevent.spawn(restock)], raise_error=True)
"""
outcome = must(with_python_package(PROGRAM, MODE))
verdict(outcome != "saved", f"the function ended with: {outcome}")
