#!/usr/bin/python3
"""An unchanged PHP program's `commit()` succeeds with nothing saved, if an outage has failed one savepoint and two more follow.

The I/O error ends the whole transaction. The late ROLLBACK TO succeeds, where SQLite's would fail, and leaves an empty one that
can't commit (crates/callbacks/src/machine.rs). But the next SAVEPOINT ends that, and the one after it begins a new transaction.
Its write is refused, its ROLLBACK TO succeeds, and so does the COMMIT. In the control the item throws an error of its own.
"""

import json
import os

from rig.applications import MODE, serve, under_run
from rig.connections import connect
from rig.packages import must
from rig.processes import call
from rig.script import TMP, verdict

os.environ["PAGEFOLD_TIMEOUT"] = "1"
server, db = serve(), connect("shop")
db.executescript(
    "CREATE TABLE log(line); CREATE TABLE cold(v);"
    "WITH c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 3000) INSERT INTO cold SELECT randomblob(900) FROM c"
)
PROGRAM = """<?php
    [, $mode, $server] = $argv;
    [$db, $items, $whole] = [new PDO("sqlite:shop.db"), [], false];
    function item($n) {
        global $db, $mode, $server;
        $db->exec("SAVEPOINT item");
        try {
            $db->exec("INSERT INTO log VALUES ($n)");
            if ($n == 1 && $mode == "control") throw new Exception("sold out");
            if ($n == 1) posix_kill($server, 19);
            try { if ($n == 1) $db->query("SELECT sum(length(v)) FROM cold"); } finally { posix_kill($server, 18); }
        } catch (Exception $error) {
            $db->exec("ROLLBACK TO item");
            return false;
        }
        $db->exec("RELEASE item");
        return true;
    }
    $db->beginTransaction();
    $db->exec("INSERT INTO log VALUES ('order')");
    foreach ([0, 1, 2, 3] as $n) try { $items[] = item($n); } catch (PDOException $error) { $items[] = false; }
    try { $whole = $db->commit(); } catch (PDOException $error) {}
    echo json_encode([$whole, $items]);
"""
with open(TMP + "/program.php", "w") as file:
    file.write(PROGRAM)
whole, items = json.loads(must(call([*under_run("shop.db=shop"), "php", "program.php", MODE, server.pid], cwd=TMP)))
rows = [line for (line,) in db.execute("SELECT line FROM log")]
expected = ["order", *(n for n in range(4) if items[n])] if whole else []
verdict(rows != expected, f"commit() gave {whole}, and the items {items}; saved: {rows}")
