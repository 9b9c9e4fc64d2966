#!/usr/bin/python3
"""Two Node processes with two databases stop each other if some of their functions are repeatable and some take the lock.

Cause: a repeatable function's statements and its COMMIT still wait inside SQLite, beside a function with the other's lock.
In the control none is repeatable.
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
      for (const knex of tenants) await knex("stock");
      process.send("ready"), await once(process, "message");
      const end = Date.now() + 30000;
      await Promise.all(tenants.map(async (knex) => {
        while (Date.now() < end && seen.longest < 2500) {
          const began = Date.now();
          await pagefold.transaction(knex, async (trx) => {
            await trx("stock").increment("n");
            await sleep(2);
          }, { repeatable: !CONTROL && Math.random() < 0.5 }).then(() => seen.saved++, () => seen.errors++);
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
verdict(any(it["errors"] or it["longest"] > 2500 for it in seen), f"in up to 30 s, with times in ms: {seen}")
