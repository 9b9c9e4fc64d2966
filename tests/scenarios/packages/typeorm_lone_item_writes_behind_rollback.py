#!/usr/bin/python3
"""A TypeORM transaction that has failed still saves an item's later write, which a local file rolls back.

`queryInOwnLevel` (clients/node/typeorm.js) marks a runner as `delayed` only if a query has had to wait for another. But a query
takes more turns of the promise queue than on a local file even when it is alone, so the ROLLBACK overtakes the item's next write.
The control is the same program on a local file.
"""

import json

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    const { DataSource, EntitySchema } = require("typeorm");
    const Line = new EntitySchema({ name: "line", columns: { id: { type: Number, primary: true } } });
    const database = CONTROL ? "local.sqlite" : "shop.db";
    const made = new DataSource({ type: "better-sqlite3", database, entities: [Line], synchronize: true });
    pagefold.lockTransactions();
    made.initialize().then(pagefold.retry(async (source) => {
      const halves = [];
      for (let turns = 6; turns < 12; turns++) {
        const write = async (manager) => (await manager.insert(Line, { id: 1 }), await manager.insert(Line, { id: 2 }));
        const check = async () => {
          for (let turn = 0; turn < turns; turn++) await null;
          throw new Error("not valid");
        };
        await source.transaction((manager) => Promise.all([write(manager), check()])).catch(() => {});
        await sleep(50);
        if (await source.manager.count(Line)) halves.push(turns);
        await source.manager.clear(Line);
      }
      console.log(JSON.stringify(halves));
    }));
"""
halves = json.loads(must(js(PROGRAM)))
verdict(halves, f"half of the failed transaction was saved when the check failed after so many awaits: {halves}")
