"""With `synchronous=OFF` or `journal_mode=MEMORY` on Pagefold's file alone, a crash saves a commit there and not in a local file.

The process and the server run in turns until the server has the commit, and the process is then killed. Cause: SQLite makes no
super-journal under those settings, so the voucher had no place. The control leaves them alone.
"""

import itertools
import os
import signal
import time

from rig.lone import connect, python
from rig.programs import serve
from rig.script import CONTROL, TMP, need, verdict

PROGRAM = """
    name, main, when, setting, os.environ['PAGEFOLD_TIMEOUT'] = *sys.argv[1:], '60'
    paths = dict(shared='file:%s?vfs=pagefold' % name, own='./%s.db' % name)
    db = sqlite3.connect(paths.pop(main), uri=True, isolation_level=None)
    (other, path), = paths.items()
    attach, setting = "ATTACH '%s' AS %s" % (path, other), 'PRAGMA %s.%s' % ('main' if main == 'shared' else other, setting)
    steps = dict(before=[setting, attach, 'BEGIN'], after=[attach, setting, 'BEGIN'], inside=[setting, 'BEGIN', attach])
    steps['late'] = [setting, 'BEGIN', 'PRAGMA user_version = 1', attach]
    writes = 'INSERT INTO orders VALUES (1); INSERT INTO outbox VALUES (1);'
    db.executescript(';'.join([*steps[when], writes]))
    if when == 'late' or when == 'inside' and 'synchronous' in setting:
        try: db.execute('COMMIT')
        except sqlite3.OperationalError: db.executescript('ROLLBACK;' * db.in_transaction + 'BEGIN;' + writes)
    print(db.in_transaction), input(), db.execute('COMMIT')
"""
LOOK = "print(sqlite3.connect(sys.argv[1], isolation_level=None).execute(sys.argv[2]).fetchall())"
server, halves = serve(), []
os.chdir(TMP)
orders = [("shared", "before"), ("shared", "after"), ("own", "after")]
orders += [("shared", "inside"), ("shared", "late")] * (not CONTROL)
settings = ["cache_size = 100"] if CONTROL else ["synchronous = OFF", "journal_mode = MEMORY"]
for index, ((main, when), setting) in enumerate(itertools.product(orders, settings)):
    name = f"case{index}"
    db = connect(name)
    db.execute("CREATE TABLE orders(n)"), python(LOOK, name + ".db", "CREATE TABLE outbox(n)").communicate()
    app = python(PROGRAM, name, main, when, setting)
    if app.stdout.readline() == "False\n":
        halves.append(f"{setting} with the file attached inside the transaction is not refused")
        continue
    server.send_signal(signal.SIGSTOP), print(file=app.stdin, flush=True)
    for _ in range(100):
        time.sleep(0.1), app.send_signal(signal.SIGSTOP), server.send_signal(signal.SIGCONT), time.sleep(0.1)
        if saved := db.execute("SELECT * FROM orders").fetchall():
            break
        server.send_signal(signal.SIGSTOP), app.send_signal(signal.SIGCONT)
    need(saved == [(1,)], f"the commit was not saved in {main, when, setting}")
    app.kill(), app.wait()
    if python(LOOK, name + ".db", "SELECT * FROM outbox").communicate(timeout=60)[0] != "[(1,)]\n":
        halves.append((main, when, setting))
verdict(halves, f"these were saved by half: {halves}")
