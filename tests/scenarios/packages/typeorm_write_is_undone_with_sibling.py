#!/usr/bin/python3
"""A write of the outer TypeORM transaction is confirmed, as is the commit, and is lost with a nested one that is not its own.

Each item is a nested `manager.transaction`, and is then logged by the outer manager. `nestApart` (clients/node/typeorm.js) has
the items take turns, so the next one's SAVEPOINT is open as the last one is logged, and a query waits for nothing. The rollback
of that savepoint takes the line along. It is all under `retry`. On a local file the outer one fails. In the control no item
fails.
"""

import json

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    const { DataSource } = require("typeorm");
    pagefold.lockTransactions();
    new DataSource({ type: "better-sqlite3", database: "shop.db" }).initialize().then(pagefold.retry(async (source) => {
      const told = await source.transaction((outer) => Promise.all([0, 1, 2].map(async (n) => {
        await outer.transaction(async (manager) => {
          await manager.query("UPDATE stock SET n = n - 1"), await sleep(20);
          if (n === 1 && !CONTROL) throw new Error("sold out");
        }).catch(() => {});
        await sleep(5);
        await outer.query("INSERT INTO log VALUES (?)", [n]);
        return n;
      }))).catch(() => []);
      console.log(JSON.stringify([told, (await source.query("SELECT line FROM log ORDER BY 1")).map((it) => it.line)]));
    }));
"""
told, rows = json.loads(must(js(PROGRAM)))
verdict(told != rows, f"lines that were confirmed and committed: {told}; saved: {rows}")
