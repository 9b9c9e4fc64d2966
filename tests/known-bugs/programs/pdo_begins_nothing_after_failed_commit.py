#!/usr/bin/python3
"""After a fault has failed its COMMIT, a PHP 8.2 worker that does not roll back, as Laravel does not, begins no transaction.

Cause: PDO refuses `beginTransaction` by a flag of its own, and makes no call to SQLite. The process is frozen until it has lost
the lock.
"""

from rig.applications import serve, under_run
from rig.connections import connect
from rig.packages import must
from rig.processes import call
from rig.script import TMP, need, verdict

PROGRAM = """
    $db = new PDO("sqlite:shop.db");
    foreach ([true, false, false, false] as $is_frozen) try {
        $db->beginTransaction();
        $db->exec("UPDATE stock SET n = n * 2");
        $pid = getmypid();
        if ($is_frozen) exec("kill -STOP $pid; sqlite3 shop.db '.timeout 60000' 'UPDATE stock SET n = 7'; kill -CONT $pid");
        $db->commit();
        echo "saved ";
    } catch (PDOException) { echo "failed "; }
"""
serve()
connect("shop").execute("CREATE TABLE stock AS SELECT 100 AS n")
jobs = must(call([*under_run("shop.db=shop"), "php", "-r", PROGRAM], cwd=TMP)).split()
need(jobs[0] == "failed", "the first commit did not fail")
verdict("saved" not in jobs, f"the jobs: {jobs}")
