#!/usr/bin/python3
"""With no --foreign-keys, `migrate` saves no wrong `changes()` that a trigger asks for.

The control has --foreign-keys off.
"""

from pathlib import Path

from rig.connections import connect, one
from rig.programs import pf, serve
from rig.script import CONTROL, TMP, verdict

START = """CREATE TABLE orders(id INTEGER PRIMARY KEY, who); CREATE TABLE audit(what);
    CREATE TABLE items(parent REFERENCES orders ON DELETE CASCADE, what, changes DEFAULT 0);
    INSERT INTO orders VALUES (1, 'ann'), (2, 'bob'), (3, 'cy'); INSERT INTO items VALUES (1, 'old', 0);
    CREATE TRIGGER logs AFTER UPDATE ON items BEGIN INSERT INTO audit VALUES (changes()); END"""
serve()
db = connect("shop").executescript(START).connection
Path(TMP, "steps").mkdir()
Path(TMP, "steps/001_items.sql").write_text("UPDATE orders SET who = upper(who); UPDATE items SET what = 'new';")
done = pf("migrate", "shop", TMP + "/steps", *["--foreign-keys", "off"] * CONTROL)
saved = None if done.returncode else one(db, "SELECT what FROM audit")
verdict(saved not in (None, 3), f"it exited with {done.returncode}, and 3 changes are saved as {saved}")
