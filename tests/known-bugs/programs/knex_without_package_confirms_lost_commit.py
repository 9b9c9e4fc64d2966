#!/usr/bin/python3
"""In a program that does not load our package, Knex's `await trx.commit()` succeeds for a commit that a fault has failed.

The process is frozen until it has lost the lock. The control has the package.
Cause: Knex catches the error, and gives it only to `trx.executionPromise`.
"""
from rig.applications import serve
from rig.connections import connect
from rig.packages import must, with_node_package
from rig.script import need, verdict

PROGRAM = """
    const Database = require("better-sqlite3"), filename = process.argv[2];
    if (filename === "control") require("pagefold");
    new Database(":memory:").loadExtension("node_modules/pagefold/libpagefold.so");
    const knex = require("knex")({ client: "better-sqlite3", connection: { filename }, useNullAsDefault: true });
    knex.transaction().then(async (trx) => {
      await trx.raw("UPDATE t SET n = n * 2");
      require("child_process").execFileSync("sh", ["-c", 'kill -STOP $PPID; PAGEFOLD_FILES= sqlite3 "$@"; kill -CONT $PPID', "-",
        ":memory:", ".load node_modules/pagefold/libpagefold.so", `.open file:${filename}?vfs=pagefold`, ".timeout 60000",
        "UPDATE t SET n = n * 3"]);
      console.log(await trx.commit().then(() => "confirmed", () => "rejected"));
    }).finally(() => knex.destroy());
"""


def is_lost(name: str) -> bool:
    connect(name).execute("CREATE TABLE t AS SELECT 1 AS n")
    told = must(with_node_package(PROGRAM, name, PAGEFOLD_FILES=f"{name}={name}", PAGEFOLD_WRITERS="many"))
    return told == "confirmed" and connect(name).execute("SELECT n FROM t").fetchall() == [(3,)]


serve()
need(not is_lost("control"), "the control failed")
verdict(is_lost("shop"), "the commit was confirmed, and is not saved")
