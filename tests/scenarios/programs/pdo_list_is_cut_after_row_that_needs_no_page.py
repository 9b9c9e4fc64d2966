#!/usr/bin/python3
"""Beside an unclosed `fetch()`, PDO's `fetchAll()` gives 1 row of 51, if the query's first row needs no page.

Cause: the query was refused at its first page, and not as it started. The control has no rival.
"""

import json

from rig.applications import serve, under_run
from rig.connections import SERIES
from rig.lone import elsewhere
from rig.packages import must
from rig.processes import call
from rig.script import CONTROL, TMP, verdict

QUERIES = [
    "SELECT 0 UNION ALL SELECT id FROM guests",
    "WITH RECURSIVE line(id) AS (SELECT 0 UNION ALL SELECT guests.id FROM guests, line WHERE guests.id = line.id + 1) "
    "SELECT id FROM line",
]
PROGRAM = """
    [$db, $rival] = [new PDO("sqlite:shop.db"), new PDO("sqlite:shop.db")];
    $db->exec("BEGIN IMMEDIATE");
    ($unclosed = $db->query("SELECT n FROM stock"))->fetch();
    $db->exec("INSERT INTO orders VALUES (1)");
    $rival->exec($argv[2]);
    $db->exec("COMMIT");
    try { echo count($db->query($argv[1])->fetchAll()); } catch (PDOException) { echo '"refused"'; }
"""
serve(None, "--turn-lease", "0")
elsewhere(
    "shop",
    "CREATE TABLE stock AS SELECT 9 AS n",
    "CREATE TABLE orders(n)",
    "CREATE TABLE visits(n)",
    "CREATE TABLE guests(id INTEGER PRIMARY KEY)",
    SERIES % 50 + "INSERT INTO guests SELECT i FROM q",
)
rival = "SELECT 1" if CONTROL else "INSERT INTO visits VALUES (1)"
words = [*under_run("shop.db=shop"), "php", "-r", PROGRAM]
modes = [{"PAGEFOLD_WRITERS": "many", "PAGEFOLD_SQLITE_INTERNALS": it} for it in ("on", "off")]
told = [json.loads(must(call([*words, query, rival], cwd=TMP, **mode))) for query in QUERIES for mode in modes]
verdict(any(it not in (51, "refused") for it in told), f"the lists of 51 rows had {told}")
