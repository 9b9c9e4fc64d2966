#!/usr/bin/python3
"""TypeORM transactions that overlap on one query runner's manager are confirmed, and lost if one of them rolls back.

While that runner has no transaction, `nestApart` (clients/node/typeorm.js) leaves `manager.transaction` plain, so all share the
runner, and `isClear` takes each for nested in the one before. Commits release others' savepoints, and the rollback undoes all.
`runner.startTransaction()` does the same. On a local file all three calls fail. The control uses the source's manager.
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
      const { manager } = CONTROL ? source : source.createQueryRunner();
      const told = await Promise.all([0, 1, 2].map((n) => manager.transaction(async (its) => {
        await its.query("INSERT INTO log VALUES (?)", [n]), await sleep(20 + 20 * n);
        if (n === 1) throw new Error("sold out");
      }).then(() => true, () => false)));
      console.log(JSON.stringify([told, (await source.query("SELECT line FROM log")).map((it) => it.line)]));
    }));
"""
told, rows = json.loads(must(js(PROGRAM)))
verdict(any(told[n] != (n in rows) for n in range(3)), f"confirmed: {told}; saved: {rows}")
