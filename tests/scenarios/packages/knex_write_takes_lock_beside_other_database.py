#!/usr/bin/python3
"""In Node processes that serve two databases, a lone write through Knex costs another request's function its lock.

The function is then busy, long before its timeout. No bare connection is used. Promise: frameworks.md, on when it is busy.
Cause: `_query` in knex.js awaits `isBehindFunction` once, but `besideHolders` sends the write again after a pause, in which a
function may have taken the lock. The control has one database.
"""

from rig.applications import MODE, serve
from rig.connections import connect
from rig.packages import must, with_node_package
from rig.script import verdict

serve()
for name in "ab":
    connect(name).execute("CREATE TABLE t AS SELECT 0 AS n")
PROGRAM = """
    const pagefold = require("pagefold"), sleep = require("timers/promises").setTimeout, end = Date.now() + 15000;
    pagefold.load({ files: "a.db=a,b.db=b", writers: "many" });
    if (!process.argv[3]) for (const _ of [1, 2]) require("child_process").fork(__filename, [process.argv[2], "child"]);
    async function requests(name, isLone) {
      const knex = require("knex")({ client: "better-sqlite3", connection: { filename: name + ".db" }, useNullAsDefault: true });
      const add = async (trx) => { const [{ n }] = await trx("t"); await sleep(2); await trx("t").update({ n: n + 1 }); };
      for (let began; (began = Date.now()) < end; await sleep(Math.random() * 30)) {
        if (isLone) await knex("t").increment("n").catch(() => {});
        else await pagefold.transaction(knex, add).catch((error) => Date.now() < began + 4000 && console.log(error.code));
      }
      await knex.destroy();
    }
    for (const name of process.argv[2] === "control" ? "aa" : "ab") [false, false, true].forEach((it) => requests(name, it));
"""
errors = must(with_node_package(PROGRAM, MODE)).split()
verdict(bool(errors), f"{len(errors)} functions failed, with {set(errors)}")
