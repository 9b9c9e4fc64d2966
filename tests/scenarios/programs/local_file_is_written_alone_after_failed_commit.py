#!/usr/bin/python3
"""A driver believes that it is in a transaction until a rollback succeeds, and its program does not roll back after a commit
that has lost. Each later write to an attached local file is saved by itself, though no commit succeeds.

Cause: such a write was refused only as it took a lock on our file. The drivers are PDO, and Python's with `autocommit=False` if
CLIENT_PACKAGES has a Python from 3.12 on. Control: there is no rival.
"""

import json

from rig.applications import MODE, local, py, shop, under_run
from rig.packages import must
from rig.processes import call
from rig.script import CONTROL, TMP, need, verdict

PHP = """
    [$db, $rival, $commits] = [new PDO("sqlite:shop.db"), new PDO("sqlite:shop.db"), []];
    $db->exec("BEGIN IMMEDIATE");
    $db->exec("UPDATE stock SET n = " . ($db->query("SELECT n FROM stock")->fetchColumn() - 1));
    if ($argv[1] != "control") $rival->exec("UPDATE stock SET n = n + 50");
    foreach (["COMMIT", "SELECT 1", "ATTACH 'php.sqlite' AS local", "INSERT INTO local.sent VALUES (1)"] as $sql) {
        try { $db->exec($sql); $told[] = true; } catch (PDOException) { $told[] = false; }
    }
    echo json_encode($told[0]);
"""
PYTHON = """
    import contextlib, json, sqlite3
    if sys.version_info < (3, 12): print("null"), sys.exit()
    loader = sqlite3.connect(":memory:"); loader.enable_load_extension(True); loader.load_extension(pagefold.EXTENSION)
    uri = "file:shop?vfs=pagefold&writers=many"
    db = sqlite3.connect(uri if sys.argv[2] == "main" else ":memory:", uri=True, autocommit=False)
    if sys.argv[2] == "attached": db.execute("ATTACH ? AS shop", [uri])
    db.execute("UPDATE stock SET n = ?", [db.execute("SELECT n FROM stock").fetchall()[0][0] - 1])
    if not CONTROL: rival("UPDATE stock SET n = n + 50")
    try: db.commit(), print("true")
    except sqlite3.Error: print("false")
    for sql in "SELECT 1", f"ATTACH 'file:{sys.argv[2]}.sqlite?vfs=unix' AS local", "INSERT INTO local.sent VALUES (1)":
        with contextlib.suppress(sqlite3.Error): db.execute(sql)
    with contextlib.suppress(sqlite3.Error): db.commit()
"""
shop()
files = {name: local(f"{TMP}/{name}.sqlite", "CREATE TABLE sent(n)") for name in ("php", "main", "attached")}
committed = {name: json.loads(must(py(PYTHON, name))) for name in ("main", "attached")}
php = [*under_run("shop.db=shop"), "php", "-r", PHP, MODE]
committed["php"] = json.loads(must(call(php, cwd=TMP, PAGEFOLD_WRITERS="many")))
need(set(committed.values()) - {None} == {CONTROL}, committed)
alone = [name for name, file in files.items() if not committed[name] and file.execute("SELECT * FROM sent").fetchall()]
verdict(bool(alone), f"the first commits gave {committed}, and these had a later write saved alone: {alone}")
