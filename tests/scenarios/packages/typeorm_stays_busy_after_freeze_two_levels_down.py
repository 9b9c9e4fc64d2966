#!/usr/bin/python3
"""After a freeze in a TypeORM transaction that is nested two levels down, every later transaction of the process fails.

The empty transaction that is opened again has no savepoints. If the ROLLBACK TO of the middle level finds "no such savepoint",
TypeORM never counts down. The control has no freeze.
"""

import json

from rig.applications import MODE, NODE, shop
from rig.packages import must, with_node_package
from rig.script import need, verdict

db = shop()
PROGRAM = """
    (async () => {
      let first;
      const source = await new (require("typeorm").DataSource)({ type: "better-sqlite3", database: "shop.db" }).initialize();
      const add = (manager, line) => manager.query("INSERT INTO log VALUES (?)", [line]);
      const attempt = (manager, work) => manager.transaction(work).then(() => "ok", (error) => error.message);
      const freeze = () => require("child_process").execSync(`kill -STOP ${process.pid}; sleep 4;
            sqlite3 :memory: '.load node_modules/pagefold/libpagefold.so' '.open file:shop?vfs=pagefold' '.timeout 5000' \\
            'UPDATE stock SET n = n + 50'; kill -CONT ${process.pid}; sleep 1`);
      await attempt(source, async (order) => {
        await order.query("UPDATE stock SET n = n - 1");
        await attempt(order, async (group) => {
          first = await attempt(group, async (item) => (CONTROL || freeze(), add(item, 1)));
          await attempt(group, (item) => add(item, 2));
        });
      });
      const later = [];
      for (const line of "abc") later.push(await attempt(source, (it) => add(it, line)));
      console.log(JSON.stringify([first, later]));
    })();
"""
first, later = json.loads(must(with_node_package(NODE.replace('"many"', '"one"') + PROGRAM, MODE)))
need(MODE == "control" or first != "ok", "the freeze did not fail the item")
verdict(later[-1] != "ok", f"three later transactions gave {later}")
