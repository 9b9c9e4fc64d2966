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
    import gevent, gevent.event, pagefold, sys
    has_written, has_restocked = gevent.event.Event(), gevent.event.Event()
    def sell():
        db = pagefold.connect('shop')
        try: pagefold.transaction(db, lambda: (db.execute('UPDATE stock SET n = ?',
                    db.execute('SELECT n - 1 FROM stock').fetchall()[0]),
                    has_written.set(), has_restocked.wait(2))); print('saved')
        except Exception as error: print(error)
    def restock():
        seller.join() if sys.argv[1] == 'control' else has_written.wait()
        pagefold.connect('shop', isolation_level=None).execute('UPDATE stock SET n = n + 50')
        has_restocked.set()
    seller = gevent.spawn(sell)
    gevent.joinall([seller, gevent.spawn(restock)], raise_error=True)
"""
outcome = must(with_python_package(PROGRAM, MODE))
verdict(outcome != "saved", f"the function ended with: {outcome}")
