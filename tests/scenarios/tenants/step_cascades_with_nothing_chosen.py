"""With no --foreign-keys, `sql` refuses a step that cascades through a trigger, or that follows a stray `;`.

`control` leaves out the trigger and the `;`.
"""

import sqlite3
from pathlib import Path

from rig.connections import connect
from rig.programs import pf, serve
from rig.script import CONTROL, TMP, verdict

START = """CREATE TABLE hosts(id INTEGER PRIMARY KEY, seen);
    CREATE TABLE rooms(id INTEGER PRIMARY KEY, host REFERENCES hosts ON DELETE CASCADE);
    INSERT INTO hosts VALUES (1, 0), (2, 0); INSERT INTO rooms VALUES (1, 1), (2, 1), (3, 2);"""
STEPS = {
    "replace": ("AFTER INSERT ON rooms BEGIN REPLACE INTO hosts VALUES (new.host, 1); END", "INSERT INTO rooms VALUES (9, 1);"),
    "delete": ("AFTER DELETE ON rooms BEGIN DELETE FROM hosts WHERE id = old.host; END", "DELETE FROM rooms WHERE id = 1;"),
    "semicolon": (None, "UPDATE hosts SET seen = 1;;\nDELETE FROM hosts WHERE id = 1;"),
}


def rooms(db):
    return [it for (it,) in db.execute("SELECT id FROM rooms")]


serve()
wrong = []
for name, (trigger, step) in STEPS.items():
    start = START + (f"CREATE TRIGGER t {trigger};" if trigger and not CONTROL else "")
    step = step.replace(";;", ";") if CONTROL else step
    scripts = (f"{start} PRAGMA foreign_keys = {it}; {step}" for it in (1, 0))
    on, off = (rooms(sqlite3.connect(":memory:").executescript(it).connection) for it in scripts)
    db = connect(name).executescript(start).connection
    Path(TMP, "step.sql").write_text(step)
    if pf("sql", name, TMP + "/step.sql").returncode == 0 and on != off:
        wrong.append(f"{name}: applied, and left the rooms {rooms(db)}, of {on} with keys on and {off} with them off")
verdict(wrong, "\n".join(wrong) or "each was refused, or did not depend on them")
