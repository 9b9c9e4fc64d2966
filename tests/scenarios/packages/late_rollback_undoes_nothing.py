#!/usr/bin/python3
"""In Node without our package, ROLLBACK succeeds after a failed transaction even though a later write has committed by itself.

The control has the package. Cause: the extension can't tell this from another request's write that comes between TypeORM's
failure and its ROLLBACK. If that ROLLBACK failed, TypeORM would never commit again (journal/bugs/typeorm-stops-committing.md).
"""
from rig.applications import serve
from rig.connections import connect
from rig.packages import must, with_node_package
from rig.script import need, verdict

PROGRAM = """
    const Database = require("better-sqlite3"), name = process.argv[2];
    if (name === "control") require("pagefold");
    new Database(":memory:").loadExtension("node_modules/pagefold/libpagefold.so");
    const db = new Database(name).exec("BEGIN TRANSACTION concurrent; UPDATE t SET n = n * 2");
    new Database(name).exec("UPDATE t SET n = n * 3");
    const works = (sql) => { try { return Boolean(db.exec(sql)); } catch { return false; } };
    console.log(...["COMMIT", "SELECT * FROM t", "INSERT INTO t VALUES (1)", "ROLLBACK"].map(works));
"""


def outcomes(name: str) -> str:
    connect(name).execute("CREATE TABLE t AS SELECT 1 AS n")
    return must(with_node_package(PROGRAM, name, PAGEFOLD_FILES=f"{name}={name}", PAGEFOLD_WRITERS="many"))


serve()
need(outcomes("control") == "false false true false", "the control failed")
told = outcomes("shop")
verdict(told == "false false true true", f"whether COMMIT, a query, the write and ROLLBACK succeeded: {told}")
