#!/usr/bin/python3
"""In plain mode, a join or subquery that reads nothing of Pagefold's is interrupted beside an open cursor, and so is that cursor.

0.2.0 and full mode answer both. It takes PDO, `writers=many`, a commit inside a loop, and a rival that commits
first.

Cause: `refusal_of_doomed_query` (crates/sqlite/src/database/late_failures.rs) goes by the words of the text, and plain mode
can stop a statement only by interrupting the whole connection.

The control has no rival.
"""

from rig.applications import serve, under_run
from rig.lone import elsewhere
from rig.packages import must
from rig.processes import call
from rig.script import CONTROL, TMP, verdict

PROGRAM = """
    [$db, $rival] = [new PDO("sqlite:shop.db"), new PDO("sqlite:shop.db")];
    $db->exec("CREATE TEMP TABLE rates AS SELECT 1 AS rate");
    $db->exec("BEGIN IMMEDIATE");
    ($rows = $db->query("SELECT * FROM stock"))->fetch();
    $db->exec("INSERT INTO orders VALUES (1)");
    $rival->exec($argv[1]);
    $db->exec("COMMIT");
    try { $db->query("SELECT * FROM rates JOIN rates AS b")->fetchAll(); } catch (PDOException $e) { echo $e->getMessage(); }
    try { while ($rows->fetch()); } catch (PDOException $e) { echo "; the loop: ", $e->getMessage(); }
"""
serve(None, "--turn-lease", "0")
elsewhere("shop", "CREATE TABLE stock AS VALUES (1), (2), (3)", "CREATE TABLE orders(n)", "CREATE TABLE visits(n)")
rival = "SELECT 1" if CONTROL else "INSERT INTO visits VALUES (1)"
words = [*under_run("shop.db=shop"), "php", "-r", PROGRAM, rival]
told = must(call(words, cwd=TMP, PAGEFOLD_WRITERS="many", PAGEFOLD_SQLITE_INTERNALS="off"))
verdict(bool(told), told or "both were answered")
