#!/usr/bin/python3
"""A subscriber that keeps rows by `event.queryRunner` until the outermost commit never hears of a nested transaction's rows.

`nestApart` (clients/node/typeorm.js) gives the nested one a runner of its own, and its events name that, which gets no
outermost commit. So an outbox or a search index misses rows that are saved. The control is the same program on a local file.
"""

import json

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    const { DataSource, EntitySchema } = require("typeorm");
    const columns = { id: { type: Number, primary: true, generated: true }, name: { type: String } };
    const Item = new EntitySchema({ name: "item", columns }), database = CONTROL ? "local.sqlite" : "shop.db";
    const made = new DataSource({ type: "better-sqlite3", database, entities: [Item], synchronize: true });
    made.initialize().then(async (source) => {
      const pending = new Map(), sent = [];
      source.subscribers.push({
        afterInsert: ({ queryRunner, entity }) => pending.set(queryRunner, [...pending.get(queryRunner) ?? [], entity.name]),
        afterTransactionCommit({ queryRunner }) {
          if (!queryRunner.isTransactionActive) sent.push(...pending.get(queryRunner) ?? []), pending.delete(queryRunner);
        },
      });
      await source.transaction(async (outer) => {
        await outer.save(Item, { name: "order" });
        await outer.transaction((inner) => inner.save(Item, { name: "line" }));
      });
      console.log(JSON.stringify([sent, (await source.query("SELECT name FROM item")).map((it) => it.name)]));
    });
"""
sent, rows = json.loads(must(js(PROGRAM)))
verdict(sent != rows, f"the subscriber was told of {sent}; saved: {rows}")
