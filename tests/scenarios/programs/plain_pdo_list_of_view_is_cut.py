#!/usr/bin/python3
"""In plain mode, PDO's `fetchAll()` gives all rows of a view whose first row needs no page, or is refused.

It runs beside an unclosed `fetch()`, with `writers=many`, after a rival has changed the view's table. The control has no rival.
"""

import json

from rig.applications import serve, under_run
from rig.connections import SERIES
from rig.lone import elsewhere
from rig.packages import must
from rig.processes import call
from rig.script import CONTROL, TMP, verdict

PROGRAM = """
    [$db, $rival] = [new PDO("sqlite:shop.db"), new PDO("sqlite:shop.db")];
    $db->exec("BEGIN IMMEDIATE");
    ($unclosed = $db->query("SELECT n FROM stock"))->fetch();
    $db->exec("INSERT INTO orders VALUES (1)");
    $rival->exec($argv[1]);
    $db->exec("COMMIT");
    try { echo count($db->query("SELECT * FROM menu")->fetchAll()); } catch (PDOException) { echo '"refused"'; }
"""
serve(None, "--turn-lease", "0")
elsewhere(
    "shop",
    "CREATE TABLE stock AS SELECT 9 AS n",
    "CREATE TABLE orders(n)",
    f"CREATE TABLE guests AS {SERIES % 50} SELECT i FROM q",
    "CREATE VIEW menu AS SELECT 0 UNION ALL SELECT i FROM guests",
)
words = [*under_run("shop.db=shop"), "php", "-r", PROGRAM, "SELECT 1" if CONTROL else "UPDATE guests SET i = i + 1"]
told = json.loads(must(call(words, cwd=TMP, PAGEFOLD_WRITERS="many", PAGEFOLD_SQLITE_INTERNALS="off")))
verdict(told not in (51, "refused"), f"the list of 51 rows had {told}")
