"""Random steps delete, replace and rebuild tables that have children, in the words of Prisma, Drizzle, Alembic and sqlx.
With no choice, `migrate` and `sql` leave the rows that a local file has both with foreign keys on and with them off, or refuse
and save nothing. With a choice they leave that one's rows. SEED gives other steps.
"""

import os
import random
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.connections import connect
from rig.programs import pf, serve
from rig.script import TMP, verdict

ACTIONS = ["", "ON DELETE CASCADE", "ON DELETE SET NULL ON UPDATE CASCADE", "ON DELETE RESTRICT"]
ROWS = """INSERT INTO hosts VALUES (1, 0), (2, 0), (3, 0); INSERT INTO rooms VALUES (1, 1), (2, 2), (3, NULL);
    INSERT INTO fees VALUES (1, 1), (2, 2);"""
TRIGGERS = [
    "CREATE TRIGGER logs AFTER INSERT ON fees BEGIN INSERT INTO log VALUES (new.id); END;",
    "CREATE TRIGGER logs AFTER DELETE ON hosts BEGIN INSERT INTO log VALUES (old.id); END;",
    "CREATE TRIGGER logs AFTER UPDATE ON hosts BEGIN INSERT INTO log VALUES (old.id); END;",
]
CHANGES = [
    "DELETE FROM hosts WHERE id = 2;",
    "DELETE FROM hosts WHERE id = 3;",
    "DELETE FROM rooms WHERE id = 1;",
    "REPLACE INTO hosts VALUES (1, 5);",
    "UPDATE hosts SET id = id + 10;",
    "UPDATE hosts SET up = 7;",
    "INSERT INTO fees VALUES (NULL, 3);",
    "INSERT INTO fees VALUES (NULL, 9);",
    "DELETE FROM fees;",
    "ALTER TABLE log ADD note;",
]
OFF, ON = "PRAGMA foreign_keys=OFF;", "PRAGMA foreign_keys=ON;"


def state(db):
    return [db.execute(f"SELECT * FROM {it} ORDER BY 1").fetchall() for it in ["hosts", "rooms", "fees", "log"]]


def on_a_file(start, script):
    db = sqlite3.connect(":memory:", isolation_level=None)
    try:
        return state(db.executescript(start + script).connection)
    except sqlite3.Error:
        return None


def try_step(number):
    dice = random.Random(f"{os.environ.get('SEED')} {number}")
    columns = {
        "hosts": "id INTEGER PRIMARY KEY, up",
        "rooms": f"id INTEGER PRIMARY KEY, up REFERENCES hosts {dice.choice(ACTIONS)}",
        "fees": f"id INTEGER PRIMARY KEY, up REFERENCES rooms {dice.choice(ACTIONS)}",
    }
    start = "".join(f"CREATE TABLE {it}({columns[it]});" for it in columns) + "CREATE TABLE log(id);" + ROWS
    start += dice.choice(["", *TRIGGERS])
    rebuilt = [
        f"CREATE TABLE new({columns[it]}); INSERT INTO new SELECT * FROM {it}; DROP TABLE {it}; ALTER TABLE new RENAME TO {it};"
        for it in dice.sample(list(columns), dice.randint(1, 2))
    ]
    changes = "".join(dice.sample(CHANGES, dice.randint(1, 2)))
    step = dice.choice(
        [
            f"PRAGMA defer_foreign_keys=ON; {OFF} {''.join(rebuilt)} {ON} PRAGMA defer_foreign_keys=OFF;",
            f"{OFF} {rebuilt[0]} {ON} {''.join(rebuilt[1:])}",
            "".join(rebuilt),
            "".join(rebuilt) + changes,
            changes,
            changes,
        ]
    )
    # Drizzle means its OFF for all the tables that it rebuilds.
    meant = step.replace(ON, "")
    expected = {"on": on_a_file(start, ON + meant), "off": on_a_file(start, meant)}
    folder = Path(TMP, str(number))
    folder.mkdir()
    (folder / "1_step.sql").write_text(step)
    wrong, was_refused = [], False
    for choice in [None, "on", "off"]:
        db = connect(f"db{number}-{choice}", timeout=60)
        before = state(db.executescript(f"BEGIN; {start} COMMIT").connection)
        words = ["migrate", folder] if number % 2 else ["sql", folder / "1_step.sql"]
        done = pf(words[0], f"db{number}-{choice}", words[1], *(["--foreign-keys", choice] if choice else []))
        if done.returncode:
            asks = "--foreign-keys" in done.stdout + done.stderr
            was_refused |= asks
            # Later changes may hide what an earlier one has done to other rows.
            differs = expected["on"] != expected["off"] or not expected["on"] or step.count("DELETE FROM fees")
            may_fail = not expected[choice] if choice else differs
            is_right = state(db) == before and may_fail and (choice or not expected["off"] or asks)
        else:
            # A step that only fails half way with them on can't have been written for such a tool.
            rows = [expected[choice]] if choice else [expected["off"], expected["on"] or expected["off"]]
            is_right = all(state(db) == it for it in rows) and (choice or not db.execute("PRAGMA foreign_key_check").fetchall())
        if not is_right:
            wrong.append(f"{choice}: {columns}\n{step}\n{done.stdout}{done.stderr}left {state(db)}, of {expected}")
    return wrong, was_refused


serve()
with ThreadPoolExecutor(3) as pool:
    wrong, refusals = zip(*pool.map(try_step, range(int(os.environ.get("STEPS", "80")))), strict=True)
wrong = [it for some in wrong for it in some]
verdict(wrong, "\n\n".join(wrong[:5]) or f"{sum(refusals)} of {len(refusals)} steps needed a choice")
