#!/usr/bin/python3
"""`save()` just after one's own TypeORM transaction is confirmed, and lost if the next transaction in line rolls back.

`save` makes a transaction of its own only if `runner.isTransactionActive` is false, and the proxy (`tellCallersApart` in
clients/node/typeorm.js) gives all callers the same flag. The line starts the next transaction as this one ends, so `save` joins
it. All is one function under `retry`. On a local file the overlapping transactions fail, and every `save` is kept. In the
control no transaction fails.
"""

import json

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    const { DataSource, EntitySchema } = require("typeorm");
    const columns = { id: { type: Number, primary: true, generated: true }, n: { type: Number } };
    const Note = new EntitySchema({ name: "note", columns });
    pagefold.lockTransactions();
    const made = new DataSource({ type: "better-sqlite3", database: "shop.db", entities: [Note], synchronize: true });
    made.initialize().then(pagefold.retry(async (source) => {
      const told = await Promise.all([0, 1, 2].map(async (n) => {
        await source.transaction(async (manager) => {
          await manager.query("UPDATE stock SET n = n - 1"), await sleep(20);
          if (n === 1 && !CONTROL) throw new Error("sold out");
        }).catch(() => {});
        return source.manager.save(Note, { n }).then(() => true, () => false);
      }));
      console.log(JSON.stringify([told, (await source.query("SELECT n FROM note")).map((it) => it.n)]));
    }));
"""
told, rows = json.loads(must(js(PROGRAM)))
verdict(any(told[n] != (n in rows) for n in range(3)), f"confirmed: {told}; saved: {rows}")
