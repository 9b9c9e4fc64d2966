#!/usr/bin/python3
"""Nested `manager.transaction` calls that overlap are confirmed, as is the outer one, and are lost if one of them rolls back.

All have the outer one's runner, so `isClear` (clients/node/typeorm.js) takes each for nested in the one before. A commit then
releases another's savepoint, and the rollback goes to the first's. On a local file the outer one fails.
The control nests by `source.transaction`.
"""

import json

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    const { DataSource } = require("typeorm");
    new DataSource({ type: "better-sqlite3", database: "shop.db" }).initialize().then(async (source) => {
      const told = await source.transaction((outer) => Promise.all([0, 1, 2].map((n) =>
        (CONTROL ? source : outer).transaction(async (manager) => {
          await manager.query("INSERT INTO log VALUES (?)", [n]), await sleep(50 + 50 * n);
          if (n === 1) throw new Error("sold out");
        }).then(() => true, () => false))));
      console.log(JSON.stringify([told, (await source.query("SELECT line FROM log")).map((it) => it.line)]));
    });
"""
told, rows = json.loads(must(js(PROGRAM)))
verdict(any(told[n] != (n in rows) for n in range(3)), f"confirmed: {told}; saved: {rows}")
