#!/usr/bin/python3
"""A repeatable function in Node is called again after it has committed a batch, so that batch is saved twice.

A function's `COMMIT` is refused only if `enclosed` holds its attempt (`watch` in clients/node/driver.js). With Knex it holds
Knex's transaction, so `trx.raw("COMMIT")` passes, and `noteWrite` (attempt.js) ignores the attempt's own connection. On a bare
connection `exec("...; COMMIT; BEGIN")` passes too, since the pattern looks only at the ends of a text. Python's `transaction`
counts the connection's commits instead. The control has no other writer.
"""

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

db = shop()
PROGRAM = """
    let calls = 0;
    pagefold.transaction(makeKnex(), async (trx) => {
      await trx("log").insert({ line: "first batch" });
      await trx.raw("COMMIT");
      await trx.raw("BEGIN");
      const { n } = await trx("stock").first();
      if (!calls++ && !CONTROL) rival("UPDATE stock SET n = n + 50");
      await trx("stock").update({ n: n - 1 });
    }, { repeatable: true }).then(() => "returned", String).then((it) => (console.log(it), process.exit()));
"""
told = must(js(PROGRAM))
lines = db.execute("SELECT line FROM log").fetchall()
verdict(len(lines) > 1, f"the call {told}; saved: {lines}")
