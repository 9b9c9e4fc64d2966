#!/usr/bin/python3
"""The link to nowhere that `run` leaves in app.db-journal fails ordinary programs, under `run` too, and outlasts it.

An entrypoint's `chmod 660 *` fails at every start, so the database is never made. A file that is later exported there can't be
written. The control has a `*` pattern. Cause: note::bar; only note::leave removes the link.
"""

import os

from rig.applications import shop, under_run
from rig.processes import call
from rig.script import BIN, CONTROL, TMP, verdict

shop()
RUN, broken = under_run("*.db=t/*" if CONTROL else "app.db=t/app"), []
for name, (inside, after) in dict(
    chmod=("touch settings; chmod 660 *", "true"),
    chown=("touch settings; chown $(id -u) *", "true"),
    copytree=("python3 -c \"import shutil; shutil.copytree('.', '../copy')\"", "true"),
    export=("true", BIN + '/pagefold export shop app.db && sqlite3 app.db "INSERT INTO log VALUES (1)"'),
).items():
    os.mkdir(folder := TMP + "/" + name)
    if call([*RUN, "sh", "-c", inside], cwd=folder).returncode or call(["sh", "-c", after], cwd=folder).returncode:
        broken.append(name)
verdict(broken, f"these failed: {broken}")
