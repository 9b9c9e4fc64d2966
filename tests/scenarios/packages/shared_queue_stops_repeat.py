#!/usr/bin/python3
"""Workers take jobs from a shared list outside their transactions. Conflicts become busy errors if the function merely reads
its length.

The control reads the length beforehand. Cause: _check_length can't tell who took
the items.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

shop()
out = must(
    py("""
    import threading
    JOBS, errors = list(range(100)), []
    def worker():
        db = pagefold.connect('shop')
        def sell(backlog):
            [(n,)] = db.execute('SELECT n FROM stock')
            db.execute('UPDATE stock SET n = ?', [n - 1]); db.execute('INSERT INTO log VALUES (?)', [backlog])
        while True:
            try: JOBS.pop()
            except IndexError: return
            backlog = len(JOBS)
            try: pagefold.transaction(db, (lambda: sell(backlog)) if CONTROL else (lambda: sell(len(JOBS))))
            except Exception as error: errors.append(error)
    threads = [threading.Thread(target=worker) for _ in range(4)]
    [it.start() for it in threads]; [it.join() for it in threads]
    print(len(errors), *(errors and errors[0].__notes__[-1:]))
""")
)
verdict(out != "0", "failed jobs: " + out)
