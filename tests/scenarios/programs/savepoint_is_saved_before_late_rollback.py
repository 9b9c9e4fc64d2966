#!/usr/bin/python3
"""In PHP, a nested transaction after a failure is saved by itself, and the outer `rollBack()` succeeds without undoing it.

Cause: only lone writes are refused before the late ROLLBACK. A SAVEPOINT begins a transaction, and its RELEASE commits.
The control writes with no savepoint.
"""

from rig.applications import MODE, shop, under_run
from rig.packages import must
from rig.processes import call
from rig.script import TMP, need, verdict

db = shop()
PROGRAM = """
    [$db, $other] = [new PDO('sqlite:shop.db'), new PDO('sqlite:shop.db')];
    function attempt($step) { try { $step(); echo "ok "; } catch (PDOException) { echo "failed "; } }
    $db->exec('BEGIN DEFERRED');  // Unlike beginTransaction(), this takes no lock, and so can lose.
    $db->exec('UPDATE stock SET n = ' . ($db->query('SELECT n FROM stock')->fetchAll()[0][0] - 1));
    $other->exec('UPDATE stock SET n = 7');
    attempt(fn() => $db->exec('COMMIT'));
    attempt(fn() => $db->exec('SELECT * FROM stock'));
    $write = 'INSERT INTO log VALUES (1)';
    attempt(fn() => $db->exec($argv[1] == 'control' ? $write : "SAVEPOINT a; $write; RELEASE a"));
    attempt(fn() => $db->exec('ROLLBACK'));
"""
told = must(call([*under_run("shop.db=shop"), "php", "-r", PROGRAM, MODE], cwd=TMP, PAGEFOLD_WRITERS="many")).split()
need(told[0] == "failed", "there was no conflict")
[(rows,)] = db.execute("SELECT count(*) FROM log")
verdict(rows and told[-1] == "ok", f"the commit, a query, the write and the rollback gave {told}, and {rows} row is saved")
