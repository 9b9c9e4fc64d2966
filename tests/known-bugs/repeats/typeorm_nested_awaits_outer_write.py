#!/usr/bin/python3
"""A nested TypeORM transaction that awaits a save which the outer one has started stalls for 10 s, and the whole is busy.

`queryInOwnLevel` (clients/node/typeorm.js) holds the save's INSERT until the nested level has ended, and that awaits the save.
The control is the same program on a local file.
"""

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    const { DataSource, EntitySchema } = require("typeorm");
    const Item = new EntitySchema({ name: "item", columns: { id: { type: Number, primary: true } } });
    const database = CONTROL ? "local.sqlite" : "shop.db";
    new DataSource({ type: "better-sqlite3", database, entities: [Item], synchronize: true }).initialize().then((source) =>
      source.transaction(async (outer) => {
        const order = outer.save(Item, { id: 1 });
        await outer.transaction(async (inner) => inner.save(Item, { id: (await order).id + 1 }));
      })).then(() => "ok", (error) => error.message).then(console.log);
"""
told = must(js(PROGRAM))
verdict(told != "ok", told)
