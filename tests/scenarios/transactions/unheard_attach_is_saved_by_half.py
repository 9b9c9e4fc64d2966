#!/usr/bin/python3
"""With `synchronous=OFF` or `journal_mode=MEMORY`, a crash still saves half of a commit if the `ATTACH` was not heard or asked.

Cause: `ask_for_super_journal` (crates/sqlite/src/file.rs) runs only at the heard end of `ATTACH` or those pragmas, and takes
a pragma that fails for a safe setting. `forgoes_super_journal` then stays false, so `sync` (database/commit.rs) commits with no
super-journal and no voucher. The control leaves the settings alone.
"""

import itertools
import os
import signal
import time

from rig.lone import connect, python
from rig.programs import serve
from rig.script import CONTROL, TMP, need, verdict

PROGRAM = """
    name, way, setting, os.environ['PAGEFOLD_TIMEOUT'] = *sys.argv[1:], '60'
    db = connect(name)
    db.execute('PRAGMA ' + setting).fetchall()
    if way == 'plain': db.set_trace_callback(lambda sql: None)
    if way == 'authorizer': db.set_authorizer(lambda action, *_: int(action == sqlite3.SQLITE_PRAGMA))
    db.execute("ATTACH './%s.db' AS own" % name)
    work = 'BEGIN; INSERT INTO orders VALUES (1); INSERT INTO outbox VALUES (1)'
    try: db.executescript(work)
    except sqlite3.OperationalError:
        # A transaction that has begun unheard is busy once.
        assert way == 'plain'
        db.rollback(), db.executescript(work)
    print(), input(), db.execute('COMMIT')
"""
LOOK = "print(sqlite3.connect(sys.argv[1], isolation_level=None).execute(sys.argv[2]).fetchall())"
server, halves = serve(), []
os.chdir(TMP)
settings = ["cache_size = 100"] if CONTROL else ["synchronous = OFF", "journal_mode = MEMORY"]
for index, (way, setting) in enumerate(itertools.product(["plain", "authorizer"], settings)):
    name = f"case{index}"
    db = connect(name)
    db.execute("CREATE TABLE orders(n)"), python(LOOK, name + ".db", "CREATE TABLE outbox(n)").communicate()
    os.environ.update({"PAGEFOLD_SQLITE_INTERNALS": "off"} if way == "plain" else {})
    app = python(PROGRAM, name, way, setting)
    os.environ.pop("PAGEFOLD_SQLITE_INTERNALS", None)
    need(app.stdout.readline() == "\n", "the program did not start")
    server.send_signal(signal.SIGSTOP), print(file=app.stdin, flush=True)
    for _ in range(100):
        time.sleep(0.1), app.send_signal(signal.SIGSTOP), server.send_signal(signal.SIGCONT), time.sleep(0.1)
        if (saved := db.execute("SELECT * FROM orders").fetchall()) or app.poll() is not None:
            break
        server.send_signal(signal.SIGSTOP), app.send_signal(signal.SIGCONT)
    need(saved or app.poll() is not None, "the commit was neither saved nor refused")
    app.kill(), app.wait()
    if python(LOOK, name + ".db", "SELECT * FROM outbox").communicate(timeout=60)[0] != f"{saved}\n":
        halves.append((way, setting))
verdict(halves, f"these were saved by half: {halves}")
