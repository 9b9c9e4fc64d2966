"""A custom step of Drizzle's leaves the rows of its own migrator on better-sqlite3, under the choice in the manual.
A step that says OFF, then ON, and then deletes, cascades whatever the choice.
"""

import json
import sqlite3
from pathlib import Path

from rig.connections import connect
from rig.packages import must, with_node_package
from rig.programs import pf, serve
from rig.script import TMP, verdict

START = """CREATE TABLE hosts(id INTEGER PRIMARY KEY);
    CREATE TABLE rooms(id INTEGER PRIMARY KEY, host REFERENCES hosts ON DELETE CASCADE);
    INSERT INTO hosts VALUES (1), (2); INSERT INTO rooms VALUES (1, 1), (2, 2);"""
PURGE = "DELETE FROM hosts WHERE id = 2;"
EXPLICIT = f"PRAGMA foreign_keys = OFF; CREATE TABLE more(a); PRAGMA foreign_keys = ON; {PURGE}"
DRIZZLE = """const db = require("drizzle-orm/better-sqlite3").drizzle("drizzle.db");
    require("drizzle-orm/better-sqlite3/migrator").migrate(db, { migrationsFolder: "drizzle" });"""

serve()
wrong = []
for name, step in [("drizzle", PURGE), ("explicit", EXPLICIT)]:
    folder = Path(TMP, name)
    (folder / "meta").mkdir(parents=True)
    (folder / "0001_purge.sql").write_text(step)
    entry = {"idx": 0, "when": 1, "tag": "0001_purge", "breakpoints": True}
    (folder / "meta/_journal.json").write_text(json.dumps({"entries": [entry]}))
    file, db = (it.executescript(START).connection for it in [sqlite3.connect(f"{TMP}/{name}.db"), connect(name)])
    if name == "drizzle":
        must(with_node_package(DRIZZLE))
    else:
        file.executescript(step)
    done = pf("migrate", name, folder, "--foreign-keys", "on" if name == "drizzle" else "off")
    expected, left = (it.execute("SELECT * FROM rooms").fetchall() for it in (file, db))
    if done.returncode or left != expected:
        wrong.append(f"{name}: left the rooms {left}, where its own tool leaves {expected}")
verdict(wrong, "\n".join(wrong) or "the rows are the tool's")
