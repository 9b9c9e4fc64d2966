#!/usr/bin/python3
"""A statement that is run both ways, to see whether a foreign key acts, saves and shows the values of one run, or is refused."""

from pathlib import Path

from rig.connections import connect, one
from rig.programs import pf, serve
from rig.script import CONTROL, TMP, succeeded, verdict

START = """CREATE TABLE orders(id INTEGER PRIMARY KEY, who); CREATE TABLE audit(what);
    CREATE TABLE items(id INTEGER PRIMARY KEY, parent REFERENCES orders ON DELETE CASCADE, what);
    INSERT INTO orders VALUES (1, 'ann'), (2, 'bob'), (3, 'cy'); INSERT INTO items VALUES (1, 1, 'old');"""
TRIGGER = "CREATE TRIGGER logs AFTER INSERT ON items BEGIN INSERT INTO audit VALUES (new.what); END"
STEP = """INSERT INTO orders(who) VALUES ('di');
    INSERT INTO items(parent, what) VALUES (last_insert_rowid(), 'new');
    UPDATE orders SET who = upper(who);
    INSERT INTO items(parent, what) VALUES (1, changes());"""

serve()
db = connect("shop").executescript(START + ("" if CONTROL else TRIGGER)).connection
Path(TMP, "steps").mkdir()
Path(TMP, "steps/001_order.sql").write_text(STEP)
succeeded(pf("migrate", "shop", TMP + "/steps"))
Path(TMP, "code.sql").write_text("INSERT INTO items(parent, what) VALUES (1, hex(randomblob(8))) RETURNING what;")
said = succeeded(pf("sql", "shop", TMP + "/code.sql"))
parent = one(db, "SELECT parent FROM items WHERE id = 2")
count, code = (one(db, "SELECT what FROM items WHERE id = ?", it) for it in (3, 4))

# With a trigger that updates, the statement does run twice.
db.execute("CREATE TRIGGER stamps AFTER INSERT ON items BEGIN UPDATE audit SET what = what; END")
Path(TMP, "again.sql").write_text(STEP.partition("UPDATE")[0])
succeeded(pf("sql", "shop", TMP + "/again.sql"))
second = one(db, "SELECT parent FROM items WHERE id = 5")
verdict(
    (parent, count, second) != (4, 4, 5) or code not in said,
    f"the items of orders 4 and 5 are under {parent} and {second}; 4 changes are saved as {count}; {code} is shown as {said!r}",
)
