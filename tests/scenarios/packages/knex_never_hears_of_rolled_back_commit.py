#!/usr/bin/python3
"""Without our package, no later call tells a Knex program that its `COMMIT` has failed with an error that rolls back.

Cause: Knex fulfils `trx.commit()` all the same, and only a busy error left anything for the next statement to find. Here the
transaction writes two databases, which is refused. An outcome that an outage has hidden takes the same path. For a program that
exits instead, standard error has a line.
"""

from rig.applications import serve
from rig.connections import connect
from rig.packages import must, with_node_package
from rig.script import need, verdict

PROGRAM = """
    new (require("better-sqlite3"))(":memory:").loadExtension("node_modules/pagefold/libpagefold.so");
    const knex = require("knex")({ client: "better-sqlite3", connection: { filename: "shop" }, useNullAsDefault: true });
    const outcome = (promise) => promise.then(() => "fulfilled", () => "rejected");
    knex.raw("ATTACH 'stock' AS stock").then(() => knex.transaction()).then(async (trx) => {
      await trx.raw("UPDATE main.t SET n = 2");
      await trx.raw("UPDATE stock.t SET n = 2");
      await trx.commit();
      console.log(await outcome(knex("t")), await outcome(knex("t")));
    }).finally(() => knex.destroy());
"""
serve()
for name in "shop", "stock":
    connect(name).execute("CREATE TABLE t AS SELECT 1 AS n")
done = with_node_package(PROGRAM, PAGEFOLD_FILES="shop=shop,stock=stock")
told, warnings = must(done), done.stderr.count("a COMMIT has failed")
need(connect("shop").execute("SELECT n FROM t").fetchall() == [(1,)], "the commit did not fail")
verdict((told, warnings) != ("rejected fulfilled", 1), f"the next two queries were {told}, after {warnings} warnings")
