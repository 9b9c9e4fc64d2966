#!/usr/bin/python3
"""`PRAGMA user_version` reads the past, if a trace callback is set in a transaction beside a progress handler or in plain mode.

The database is attached to `:memory:`, and the transaction ends with locking_mode=EXCLUSIVE. Cause: a pragma that was prepared
earlier is answered from page 1, and no hook of the extension's is left.
"""

import os

from rig.lone import python
from rig.programs import serve
from rig.script import need, verdict

PROGRAM = """
    name, question = sys.argv[1], 'PRAGMA shop.user_version'
    def attempt(sql):
        try: return app.execute(sql).fetchall()
        except sqlite3.Error: return None
    other, app = connect(name), sqlite3.connect(':memory:', uri=True, isolation_level=None)
    other.execute('CREATE TABLE t(n)'), app.execute(f"ATTACH 'file:{name}?vfs=pagefold' AS shop")
    if name == 'hooks':
        app.set_progress_handler(int, 1000), app.set_authorizer(lambda *_: 0)
    for sql in 'SELECT n FROM t', question, 'BEGIN', question:
        app.execute(sql).fetchall()
    app.set_trace_callback(len)
    attempt('PRAGMA locking_mode = EXCLUSIVE'), attempt('COMMIT')
    other.execute('PRAGMA user_version = 1')
    print(attempt(question))
"""
serve()
told = {}
for name, internals in ("hooks", "on"), ("plain", "off"):
    os.environ["PAGEFOLD_SQLITE_INTERNALS"] = internals
    told[name] = python(PROGRAM, name).communicate(timeout=100)[0].strip()
    need(told[name], "the program has failed")
verdict("[(0,)]" in told.values(), f"after a commit of user_version = 1 it gave {told}")
