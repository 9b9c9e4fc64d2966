#!/usr/bin/python3
"""Once a busy handler has been left by a jump, as by Ruby's `Timeout`, that thread's other connections save a failed
transaction in part, and their busy timeout does not sleep. So it is after a jump out of an authorizer, a progress handler or
a rollback hook that SQLite has called for a statement of the extension's.

Cause: the thread still counted as inside a call of SQLite's to the extension, so its statements passed for the extension's own.
The control makes no jump.
"""

import os
import signal
import time

from rig.applications import serve
from rig.c_interface import (
    Db,
    S,
    elsewhere,
    jump_out_of_authorizer,
    jump_out_of_progress_handler,
    jump_out_of_rollback_hook,
    jump_out_of_wait,
)
from rig.connections import attempt, failed
from rig.script import CONTROL, TMP, need, run_again, verdict

os.environ["PAGEFOLD_TIMEOUT"] = "2"
server = serve()
numbers = "WITH c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 300)"
elsewhere("shop", "CREATE TABLE log(line)", f"CREATE TABLE cold AS {numbers} SELECT randomblob(900) AS v FROM c")


def meet_outage() -> Db:
    """A new connection, whose transaction has written a row and then failed."""
    app = Db("shop", timeout=20_000)
    app.execute("BEGIN")
    app.execute("INSERT INTO log VALUES ('order')")
    server.send_signal(signal.SIGSTOP)
    need(failed(attempt(app, "SELECT sum(length(v)) FROM cold")), "the read did not fail")
    server.send_signal(signal.SIGCONT)
    return app


def saved_of_failed_transaction() -> list[tuple[str]]:
    app = meet_outage()
    attempt(app, "INSERT INTO log VALUES ('item')")
    attempt(app, "COMMIT")
    app.close()
    return elsewhere("shop", "SELECT line FROM log")


holder = Db("other")
holder.execute("CREATE TABLE t(a)")
holder.execute("BEGIN EXCLUSIVE")
# Only in plain mode is an authorizer asked about the extension's statements.
is_plain = os.environ.get("PAGEFOLD_SQLITE_INTERNALS") == "off"
if not CONTROL and is_plain:
    jump_out_of_authorizer(Db("third"), f"ATTACH '{TMP}/local.db' AS local; CREATE TABLE local.t(a)")
elif not CONTROL:
    jump_out_of_wait(Db("other"), "BEGIN EXCLUSIVE")
    jump_out_of_progress_handler(Db("fourth"), f"ATTACH '{TMP}/second.db' AS local")
rows = saved_of_failed_transaction()
if not CONTROL and not rows:
    jump_out_of_rollback_hook(meet_outage(), "SELECT 1; INSERT INTO log VALUES ('item'); COMMIT")
    rows = saved_of_failed_transaction()

began = time.monotonic()
S.sqlite3_sleep(100)
has_slept = time.monotonic() - began >= 0.1
if has_slept and not rows and not is_plain:
    run_again(PAGEFOLD_SQLITE_INTERNALS="off")
verdict(rows or not has_slept, f"saved: {rows}, and SQLite's sleep {'works' if has_slept else 'returns at once'}")
