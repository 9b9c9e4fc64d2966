#!/usr/bin/python3
"""Two gevent processes that each serve two databases by `transaction(fn)` stop each other, though no function uses both.

Cause: a wait inside SQLite for one database's lock stops the greenlet that has the other's. The control has one process.
"""

from rig.applications import MODE, serve
from rig.packages import must, with_python_package
from rig.script import verdict

serve()
PROGRAM = """
    from gevent import monkey; monkey.patch_all()
    import gevent, os, pagefold, random, sys, time
    for name in 'ab': pagefold.connect(name).executescript('CREATE TABLE t AS SELECT 1 AS n').connection.close()
    child, end = sys.argv[1] != 'control' and os.fork(), time.monotonic() + 4
    def tenant(name):
        db, longest = pagefold.connect(name, timeout=30), 0
        while (began := time.monotonic()) < end:
            try: pagefold.transaction(db, lambda: (db.execute('UPDATE t SET n = n + 1'), time.sleep(0.002)), timeout=60)
            except Exception as error: assert pagefold.is_busy(error)
            longest = max(longest, time.monotonic() - began)
            time.sleep(random.random() / 50)
        os.write(1, b'%.2f ' % longest)
    gevent.joinall([gevent.spawn(tenant, name) for name in 'ab'], raise_error=True)
    child and os.waitpid(child, 0)
"""
longest = max(map(float, must(with_python_package(PROGRAM, MODE)).split()))
verdict(longest > 2.5, f"the longest call took {longest} s")
