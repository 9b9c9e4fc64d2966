#!/usr/bin/python3
"""An item of a failed TypeORM transaction's `Promise.all` saves its row after the rollback, where a local file undoes it.

Queries take turns (clients/node/typeorm.js), so the item's `save` comes later than on a local file. It finds no transaction,
and begins its own. The control is the same program on a local file.
"""

import json

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    const { DataSource, EntitySchema } = require("typeorm");
    const columns = { id: { type: Number, primary: true } };
    const [Line, Failure] = ["line", "failure"].map((name) => new EntitySchema({ name, columns }));
    const database = CONTROL ? "local.sqlite" : "shop.db";
    const made = new DataSource({ type: "better-sqlite3", database, entities: [Line, Failure], synchronize: true });
    made.initialize().then(async (source) => {
      pagefold.lockTransactions();
      const update = (manager) => manager.update(Line, { id: 999 }, { id: 998 });
      await source.transaction((manager) => Promise.all([1, 2, 3, 4].map(async (id) => {
        if (id < 4) await update(manager);
        await manager.save(Line, { id });
        if (id === 4) throw new Error("sold out");
      }))).catch(() => source.manager.insert(Failure, { id: 1 }));
      await sleep(20);
      console.log(await source.manager.count(Line));
    });
"""
saved = json.loads(must(js(PROGRAM)))
verdict(saved > 0, f"{saved} rows of the failed transaction are saved")
