#!/usr/bin/python3
"""Two Node processes that each serve two databases by `pagefold.transaction(knex, fn)` stop each other.

Cause: a function holds its database's lock while it awaits. A request for the other database then waits for that lock inside
SQLite, which stops the event loop and so the holder. The other process does the same the other way round.
The control declares the functions repeatable, which is what they were in 5645dc8.
"""

import json

from rig.applications import MODE, NODE, serve
from rig.connections import connect
from rig.packages import must, with_node_package
from rig.script import verdict

serve()
for name in "one", "two":
    connect(name).executescript("CREATE TABLE stock(n); INSERT INTO stock VALUES (0)")
PROGRAM = """
    const { fork } = require("child_process"), { once } = require("events");
    async function worker() {
      const tenants = ["one.db", "two.db"].map(makeKnex), seen = { saved: 0, errors: 0, longest: 0 };
      for (const knex of tenants) await knex.raw("PRAGMA busy_timeout = 30000");
      process.send("ready"), await once(process, "message");
      const end = Date.now() + 8000;
      await Promise.all(tenants.map(async (knex) => {
        while (Date.now() < end) {
          const began = Date.now();
          await pagefold.transaction(knex, async (trx) => {
            await trx("stock").increment("n");
            await sleep(2);
          }, { repeatable: CONTROL, timeout: 60000 }).then(() => seen.saved++, () => seen.errors++);
          seen.longest = Math.max(seen.longest, Date.now() - began);
          await sleep(Math.random() * 20);
        }
      }));
      process.send(seen, () => process.exit());
    }
    async function main() {
      const workers = [0, 1].map(() => fork(__filename, process.argv.slice(2)));
      const answers = () => Promise.all(workers.map(async (it) => (await once(it, "message"))[0]));
      await answers();
      for (const it of workers) it.send("go");
      console.log(JSON.stringify(await answers()));
    }
    process.send ? worker() : main();
"""
seen = json.loads(must(with_node_package(NODE.replace("shop.db=shop", "one.db=one,two.db=two") + PROGRAM, MODE)))
verdict(any(it["errors"] or it["longest"] > 2500 for it in seen), f"in 8 s, with times in ms: {seen}")
