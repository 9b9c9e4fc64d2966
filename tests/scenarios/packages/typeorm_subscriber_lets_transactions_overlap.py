#!/usr/bin/python3
"""With a `beforeTransactionStart` subscriber that awaits, a confirmed TypeORM transaction is still rolled back with another.

`inTurn` (clients/node/typeorm.js) ends the turn while the subscriber waits. The depth is still 0, so `isClear` lets the next
caller start too, and it becomes a savepoint of the first. The control's subscriber does not wait.
"""

import json

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    const { DataSource } = require("typeorm");
    new DataSource({ type: "better-sqlite3", database: "shop.db" }).initialize().then(async (source) => {
      source.subscribers.push({ beforeTransactionStart: () => (CONTROL ? undefined : sleep(5)) });
      const told = await Promise.all([0, 1, 2].map((n) => source.transaction(async (manager) => {
        await manager.query("INSERT INTO log VALUES (?)", [n]), await sleep(200 - 50 * n);
        if (n === 0) throw new Error("sold out");
      }).then(() => true, () => false)));
      console.log(JSON.stringify([told, (await source.query("SELECT line FROM log")).map((it) => it.line)]));
    });
"""
told, rows = json.loads(must(js(PROGRAM)))
verdict(any(told[n] != (n in rows) for n in range(3)), f"confirmed: {told}; saved: {rows}")
