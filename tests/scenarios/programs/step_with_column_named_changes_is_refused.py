#!/usr/bin/python3
"""With no --foreign-keys, `migrate` applies an update of a column named `changes`, beside a trigger and a cascading key.

The control has --foreign-keys off.
"""

from pathlib import Path

from rig.connections import connect, one
from rig.programs import pf, serve
from rig.script import CONTROL, TMP, verdict

START = """CREATE TABLE orders(id INTEGER PRIMARY KEY, who); CREATE TABLE audit(what);
    CREATE TABLE items(parent REFERENCES orders ON DELETE CASCADE, what, changes DEFAULT 0);
    INSERT INTO orders VALUES (1, 'ann'), (2, 'bob'), (3, 'cy'); INSERT INTO items VALUES (1, 'old', 0);
    CREATE TRIGGER logs AFTER UPDATE ON items BEGIN INSERT INTO audit VALUES (new.what); END"""
serve()
db = connect("shop").executescript(START).connection
Path(TMP, "steps").mkdir()
Path(TMP, "steps/001_items.sql").write_text("UPDATE items SET changes = changes + 1;")
done = pf("migrate", "shop", TMP + "/steps", *["--foreign-keys", "off"] * CONTROL)
verdict(one(db, "SELECT changes FROM items") != 1, done.stdout + done.stderr)
