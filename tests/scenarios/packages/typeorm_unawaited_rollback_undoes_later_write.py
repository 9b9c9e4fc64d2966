#!/usr/bin/python3
"""After a TypeORM `rollbackTransaction()` that is not awaited, the next write is confirmed and then rolled back.

`wrap` (clients/node/typeorm.js) puts the rollback off until no promise is ready, if any query of the runner has had to wait for
its turn, as in a `Promise.all`. Whatever the program does meanwhile, however much, joins the doomed transaction.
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
    pagefold.lockTransactions();
    made.initialize().then(pagefold.retry(async (source) => {
      const runner = source.createQueryRunner();
      await runner.startTransaction();
      try {
        await Promise.all([1, 2].map((id) => runner.manager.insert(Line, { id })));
        throw new Error("the card was declined");
      } catch {
        runner.rollbackTransaction();
      } finally {
        await runner.release();
      }
      let confirmed = 0;
      for (let id = 1; id <= 20; id++) await source.manager.save(Failure, { id }).then(() => confirmed++, () => {});
      await sleep(200);
      console.log(JSON.stringify([confirmed, await source.manager.count(Failure), await source.manager.count(Line)]));
    }));
"""
confirmed, saved, lines = json.loads(must(js(PROGRAM)))
verdict(saved != confirmed or lines, f"{confirmed} saves were confirmed, and {saved} are there; undone lines saved: {lines}")
