"""A database is migrated, written, dropped and made again at random, through two gateways. Each new stream must answer as a new
connection to a local file does, whatever earlier streams of its token have done. SEED gives other steps.
"""

import contextlib
import os
import random
import sqlite3

from rig.gateway import CLOSE, Stream, execute, gateway, refusal, rows
from rig.libsql import python_client
from rig.programs import pf, serve
from rig.script import TMP, succeeded, verdict

dice = random.Random(os.environ.get("SEED", "1"))
SCHEMA = """CREATE TABLE parents(id INTEGER PRIMARY KEY); CREATE TABLE t(a); CREATE TABLE log(changes);
    CREATE TRIGGER logs AFTER INSERT ON parents BEGIN INSERT INTO log VALUES (changes()); END"""
MIGRATIONS = [
    "ALTER TABLE t ADD COLUMN b REFERENCES parents",
    "ALTER TABLE t DROP COLUMN b",
    "DELETE FROM t; CREATE UNIQUE INDEX once ON t(a)",
    "DROP INDEX once",
    "DROP VIEW IF EXISTS constant; CREATE VIEW constant AS SELECT 1",
    "DROP VIEW IF EXISTS constant; CREATE VIEW constant AS SELECT 2, 3",
    "DROP TABLE t; CREATE TABLE t(a)",
    "PRAGMA foreign_keys = OFF; UPDATE t SET b = -1",
]
STATEMENTS = [
    "SELECT * FROM t ORDER BY 1",
    "SELECT * FROM log",
    "INSERT INTO t VALUES (1)",
    "INSERT INTO t VALUES (2, NULL)",
    "INSERT INTO t(a) VALUES (3) ON CONFLICT (a) DO NOTHING",
    "INSERT INTO parents VALUES (NULL), (NULL), (NULL)",
    "PRAGMA index_list(t)",
    "PRAGMA index_info(once)",
    "PRAGMA foreign_key_list(t)",
    "PRAGMA foreign_key_check",
    "SELECT name FROM pragma_index_list('t')",
    "SELECT name FROM pragma_table_info('t')",
    "SELECT * FROM pragma_foreign_key_check",
    "SELECT * FROM constant",
    "SELECT b FROM t ORDER BY 1",
    "SELECT changes(), total_changes(), last_insert_rowid()",
    "BEGIN",
    "COMMIT",
]

serve()
ports = [gateway().port for _ in range(2)]


def local():
    db = sqlite3.connect(TMP + "/local", isolation_level=None)
    db.execute("PRAGMA foreign_keys = ON")
    return contextlib.closing(db)


def or_none(work, *arguments):
    with contextlib.suppress(sqlite3.Error):
        return work(*arguments).fetchall()


def migrate(script):
    result = Stream(dice.choice(ports), "shop").send({"type": "sequence", "sql": script}, CLOSE)[0]
    with local() as db:
        assert (result["type"] == "ok") == (or_none(db.executescript, script) is not None), (script, result)


migrate(SCHEMA)
for step in range(1000):
    if step % 100 == 99:
        succeeded(pf("drop", "shop"))
        os.remove(TMP + "/local")
        migrate(SCHEMA)
    elif dice.random() < 0.2:
        migrate(dice.choice(MIGRATIONS))
    stream, statements = Stream(ports[0], "shop"), dice.choices(STATEMENTS, k=dice.choice([1, 1, 1, 2, 3]))
    with local() as db:
        for sql in statements:
            result = stream.send(execute(sql), *[CLOSE] * (len(statements) == 1))[0]
            got, expected = rows(result["response"]["result"]) if result["type"] == "ok" else None, or_none(db.execute, sql)
            if got != expected:
                verdict(True, f"at step {step}, {sql} of {statements} gave {result}, and {expected} on a local file")
    if stream.baton:
        stream.send(CLOSE)

# Only a statement makes a missing database, and not a text or a comment.
script = {"type": "sequence", "sql": "INSERT INTO t VALUES ('paint; create a poster') -- ; create"}
assert refusal(Stream(ports[0], "missing").result, script).status == 404

name = "line\u2028next\x85last"
assert python_client(ports[0], "shop").execute(f'SELECT 1 AS "{name}"').description[0][0] == name
verdict(False, "each stream starts as a new connection")
