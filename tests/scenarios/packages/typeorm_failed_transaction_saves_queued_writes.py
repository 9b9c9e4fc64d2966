#!/usr/bin/python3
"""A TypeORM transaction that has failed saves its other items' writes, which a local file rolls back.

`queryInOwnLevel` (clients/node/typeorm.js) has a transaction's queries take turns. So the items of a `Promise.all` no longer go
in step: the first fails, and its ROLLBACK joins the queue before the others' writes. Those then run outside any transaction,
since `isHomeless` asks for `hasWaited`, which a wait in `inTurn` does not set. The control is the same program on a local file.
"""

import json

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    const { DataSource, EntitySchema } = require("typeorm");
    const Item = new EntitySchema({ name: "item", columns: { id: { type: Number, primary: true }, n: { type: Number } } });
    const Line = new EntitySchema({ name: "line", columns: { id: { type: Number, primary: true } } });
    const database = CONTROL ? "local.sqlite" : "shop.db", ids = [0, 1, 2, 3, 4];
    const made = new DataSource({ type: "better-sqlite3", database, entities: [Item, Line], synchronize: true });
    pagefold.lockTransactions();
    made.initialize().then(pagefold.retry(async (source) => {
      await source.manager.insert(Item, ids.map((id) => ({ id, n: id ? 10 : 0 })));
      const told = await source.transaction((manager) => Promise.all(ids.map(async (id) => {
        const { affected } = await manager.update(Item, { id, n: 10 }, { n: 9 });
        if (!affected) throw new Error("sold out");
        await manager.insert(Line, { id });
      }))).then(() => "saved", (error) => error.message);
      await sleep(200);
      console.log(JSON.stringify([told, await source.manager.count(Line), await source.manager.countBy(Item, { n: 9 })]));
    }));
"""
told, lines, taken = json.loads(must(js(PROGRAM)))
verdict(lines + taken > 0, f"the order was told {told!r}; lines saved: {lines}; items taken from stock: {taken}")
