#!/usr/bin/python3
"""In a process with two databases, one function that takes 4 s makes others' `transaction(fn)` busy at once.

Cause: the function now has the lock, and `_bound` takes a line that has not moved for 3 s for a database that does not serve.
The control's function takes 2 s.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

shop()
busy = must(
    py("""
    import threading, time
    other = pagefold.connect('other'); pagefold.transaction(other, lambda: other.execute('CREATE TABLE t(n)'))
    busy = []
    def request(seconds):
        db, began = pagefold.connect('shop'), time.monotonic()
        try: pagefold.transaction(db, lambda: (db.execute('UPDATE stock SET n = 1' if seconds else 'INSERT INTO log VALUES (1)'),
                    time.sleep(seconds)))
        except Exception: busy.append(round(time.monotonic() - began, 2))
    threads = [threading.Thread(target=request, args=[it]) for it in [2 if CONTROL else 4] + [0] * 40]
    for it in threads: it.start(); time.sleep(0.1)
    for it in threads: it.join()
    print(busy)
""")
)
verdict(busy != "[]", f"of 40 calls with a timeout of 30 s, some were busy after these seconds: {busy}")
