#!/usr/bin/python3
"""A TypeORM runner's write outside a transaction is refused, if it follows the runner's rollback and `release()` at once.

`queryInOwnLevel` (clients/node/typeorm.js) takes it for a late write of the failed transaction.
The control is the same program on a local file.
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
      const runner = source.createQueryRunner();
      await runner.startTransaction();
      await runner.rollbackTransaction();
      await runner.release();
      console.log(JSON.stringify(await runner.manager.insert(Failure, { id: 1 }).then(() => "saved", (error) => error.message)));
    });
"""
told = json.loads(must(js(PROGRAM)))
verdict(told != "saved", f"the write was told {told!r}")
