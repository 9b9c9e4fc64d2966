"""A write on a connection of `pagefold.connect` that threads share crashes the process, or makes another thread's query wrong.

Two threads read a table whose rows stay the same, a third updates one column, and so does another process. Each has cursors
of its own. The control has `factory=sqlite3.Connection`. Cause: after a busy write, `_Cursor.execute` in
clients/python/pagefold/_spooling.py calls `put_rest_aside` on every open cursor of the connection, also on one that another
thread is fetching from. Both then step one statement, and hand out its rows.
"""

import time

from rig.connections import SERIES
from rig.lone import connect, python
from rig.packages import package
from rig.programs import serve
from rig.script import CONTROL, TMP, need, verdict

PROGRAM = """
    import contextlib, threading
    sys.path.insert(0, sys.argv[1])
    import pagefold
    options = dict(factory=sqlite3.Connection) if sys.argv[2] == 'True' else {}
    db, until = pagefold.connect('shop', check_same_thread=False, isolation_level=None, **options), time.monotonic() + 6

    def read(number):
        while time.monotonic() < until:
            with contextlib.suppress(sqlite3.Error):
                ids = [row[0] for row in db.execute('SELECT id, %d FROM t ORDER BY id' % number)]
                print('right' if ids == list(range(1, 3001)) else '%d rows, in order: %s' % (len(ids), ids == sorted(ids)))

    for number in 1, 2:
        threading.Thread(target=read, args=[number]).start()
    while time.monotonic() < until:
        with contextlib.suppress(sqlite3.Error):
            db.execute('UPDATE t SET n = n + 1 WHERE id = 1')
        time.sleep(0.01)
"""
serve(), package()
db, wrong, right = connect("shop"), [], 0
db.executescript("CREATE TABLE t(id INTEGER PRIMARY KEY, n);" + SERIES % 3000 + "INSERT INTO t SELECT i, 0 FROM q")
for _ in range(3):
    app = python(PROGRAM, TMP + "/py", CONTROL)
    while app.poll() is None:
        db.execute("UPDATE t SET n = n + 1 WHERE id = 2"), time.sleep(0.05)
    said = app.stdout.read()
    right += said.count("right")
    wrong += [line for line in said.replace("right", "").splitlines() if line][:3]
    wrong += [f"signal {-app.returncode}"] * (app.returncode < 0)
need(wrong or right, "nothing was read")
verdict(wrong, f"{right} right answers of 3000 rows, and {wrong}")
