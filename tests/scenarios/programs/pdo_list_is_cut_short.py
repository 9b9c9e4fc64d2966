#!/usr/bin/python3
"""PDO's `fetchAll()` raises nothing and gives only the first rows, or the id of a row that is not saved.

That happens after a commit beside a rival, if an earlier `fetch()` was not closed, and in an outage.
Cause: it takes any error after the first row for the end of the rows.
"""

import json
import os

from rig.applications import serve, under_run
from rig.connections import SERIES
from rig.lone import elsewhere
from rig.packages import must
from rig.processes import call
from rig.script import TMP, verdict

GUESTS = 5000
PROGRAM = """
    [, $case, $server] = $argv;
    [$db, $rival] = [new PDO("sqlite:shop.db"), new PDO("sqlite:shop.db")];
    function outage() { exec("kill -STOP {$GLOBALS['server']}; (sleep 6; kill -CONT {$GLOBALS['server']}) >/dev/null 2>&1 &"); }
    if ($case == "rival") {
        $db->exec("BEGIN IMMEDIATE");
        ($unclosed = $db->query("SELECT n FROM stock"))->fetch();
        $rival->exec("UPDATE guests SET visits = visits + 1 WHERE id = 2000");
        $db->exec("UPDATE stock SET n = n - 1");
        $db->exec("COMMIT");
    }
    try {
        $query = $db->query($case == "returning" ? "INSERT INTO orders VALUES (7) RETURNING n" : "SELECT id FROM guests");
    } catch (PDOException) { exit('"refused"'); }
    if ($case != "rival") outage();
    echo count($query->fetchAll());
"""
server = serve(None, "--turn-lease", "0")
elsewhere(
    "shop",
    "CREATE TABLE stock AS SELECT 9 AS n",
    "CREATE TABLE orders(n)",
    "CREATE TABLE guests(id INTEGER PRIMARY KEY, visits, name)",
    SERIES % GUESTS + "INSERT INTO guests SELECT i, 0, hex(randomblob(200)) FROM q",
)
os.environ["PAGEFOLD_WRITERS"] = "many"
told = {}
for case, timeout in ("rival", "20s"), ("outage", "1s"), ("returning", "1s"):
    words = [*under_run("shop.db=shop"), "php", "-r", PROGRAM, case, server.pid]
    told[case] = json.loads(must(call(words, cwd=TMP, PAGEFOLD_TIMEOUT=timeout, timeout=120)))
    orders = elsewhere("shop", "SELECT n FROM orders")
is_right = told["rival"] in ("refused", GUESTS) and told["outage"] == GUESTS and (told["returning"], orders) == (1, [(7,)])
verdict(not is_right, f"the lists had {told} rows, and the orders are {orders}")
