#!/usr/bin/python3
"""A script that looks for a file before it calls `pagefold run` is told no on a new machine, and sets its database up again.

The control looks under `run`. Cause: none of our code runs outside `run`, and a `*` gets no notes in advance.
"""

from lib import TMP, call, connect, must, need, serve, under_run, verdict

serve()
RUN = under_run("*.db=t/*")


def rows_left(tenant: str, outer: list[str], inner: list[str]) -> int:
    connect("t/" + tenant).execute("CREATE TABLE t AS SELECT 1")
    script = """test -e $0 || "$@" sqlite3 $0 'DELETE FROM t'"""
    must(call([*outer, "sh", "-c", script, tenant + ".db", *inner], cwd=TMP))
    return len(connect("t/" + tenant).execute("SELECT * FROM t").fetchall())


need(rows_left("ann", RUN, []) == 1, "the control failed")
verdict(rows_left("bob", [], RUN) == 0, "the script took the database for new")
