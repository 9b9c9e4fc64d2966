#!/usr/bin/python3
"""With PAGEFOLD_SQLITE_INTERNALS=off, an outage alone ends a transaction at a reset that goes unheard, and commit() succeeds.

Cause: such a reset should wait for its page. But nothing had looked whether the trace callback was still ours, so the statement
was taken to be in its step, where a read may fail. See `interrupted_reset_loses_transaction`.
"""

import os
import signal
import threading

os.environ.update(PAGEFOLD_SQLITE_INTERNALS="off", PAGEFOLD_TIMEOUT="2")
from rig.c_interface import elsewhere
from rig.connections import attempt, connect, failed
from rig.programs import serve
from rig.script import need, verdict

server = serve()
elsewhere(
    "shop",
    "CREATE TABLE orders(id INTEGER PRIMARY KEY, note)",
    "CREATE VIRTUAL TABLE notes USING fts5(note)",
    "INSERT INTO notes(notes, rank) VALUES ('crisismerge', 2)",
    """WITH n(i) AS (VALUES (1000) UNION SELECT i + 1 FROM n WHERE i < 21000)
    INSERT INTO notes(rowid, note) SELECT i, hex(randomblob(20)) FROM n""",
    "CREATE TRIGGER added AFTER INSERT ON orders BEGIN INSERT INTO notes(rowid, note) VALUES (new.id, new.note); END",
)
app = connect("shop", timeout=20)
app.execute("BEGIN")
cursor = app.execute("INSERT INTO orders(note) VALUES ('one'), ('two') RETURNING id")
app.set_trace_callback(len)
server.send_signal(signal.SIGSTOP)
outage = threading.Timer(6, server.send_signal, [signal.SIGCONT])
outage.start(), cursor.close()
if not app.in_transaction:
    verdict(True, "every call succeeded, and commit() would find nothing to save")
need(outage.finished.wait(1), "the reset did not wait for a page")
outcome, [(saved,)] = attempt(app, "COMMIT"), elsewhere("shop", "SELECT count(*) FROM notes('one OR two')")
verdict(saved != (0 if failed(outcome) else 2), f"the COMMIT gave {outcome}, and {saved} rows are saved")
