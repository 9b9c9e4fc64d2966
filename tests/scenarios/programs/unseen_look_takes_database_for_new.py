#!/usr/bin/python3
"""A script that looks for a file before it calls `pagefold run` is told no on a new machine, and sets its database up again.

It is tried with a `*`, and with a file that is named in full. The control looks under `run`.
Cause: none of our code runs outside `run`, so `run` must not start while a database with data has no note.
"""

from rig.applications import serve, under_run
from rig.connections import connect
from rig.packages import must
from rig.processes import call
from rig.script import BIN, TMP, need, verdict

serve()


def look_and_empty(tenant, outer, inner):
    connect("t/" + tenant).execute("CREATE TABLE t AS SELECT 1")
    # A refusal must not let the script's next command in.
    script = """test -e $0 || { "$@" true; "$@" sqlite3 $0 'DELETE FROM t'; }"""
    done = call([*outer, "sh", "-c", script, tenant + ".db", *inner], cwd=TMP)
    return done, len(connect("t/" + tenant).execute("SELECT * FROM t").fetchall())


done, rows = look_and_empty("ann", under_run("*.db=t/*"), [])
must(done), need(rows == 1, "the control failed")
emptied = []
for tenant, files in ("bob", "*.db=t/*"), ("cy", "cy.db=t/cy"):
    done, rows = look_and_empty(tenant, [], [BIN + "/pagefold", "run", "--files", files, "--"])
    if rows == 0:
        emptied.append(files)
    else:
        need(done.returncode != 0 and "pagefold link" in done.stderr, f"no clear refusal: {done.stderr}")
verdict(bool(emptied), f"the script took the database for new, with {emptied}")
