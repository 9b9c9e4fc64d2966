#!/usr/bin/python3
"""After a TypeORM runner's rollback has been awaited, the next `save` is confirmed and then undone.

Another item of its `Promise.all` has asked for a nested transaction, which begins only after the rollback. `nestApart`
(clients/node/typeorm.js) then fails it, and it rolls back with whatever has joined it.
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
      pagefold.lockTransactions();
      let id = 0, confirmed = 0;
      const runner = source.createQueryRunner(), { manager } = runner;
      const steps = {
        insert: () => manager.insert(Line, { id: ++id }),
        find: () => manager.find(Line),
        nest: () => manager.transaction((inner) => inner.insert(Line, { id: ++id })),
        fail: () => manager.query("INSERT INTO line VALUES ('not valid')"),
      };
      const items = [["insert", "insert", "nest"], ["find", "insert", "fail"], ["find", "find", "nest"]];
      for (let wait = 0; wait < 20; wait++) {
        await runner.startTransaction();
        try {
          await Promise.all(items.map(async (item) => { for (const step of item) await steps[step](); }));
        } catch {
          await runner.rollbackTransaction();
          await runner.release();
        }
        for (let turn = 0; turn < wait; turn++) await null;
        await source.manager.save(Failure, { id: wait + 1 }).then(() => confirmed++, () => {});
        await sleep(20);
      }
      console.log(JSON.stringify([confirmed, await source.manager.count(Failure)]));
    });
"""
confirmed, saved = json.loads(must(js(PROGRAM)))
verdict(saved != confirmed, f"{confirmed} saves were confirmed, and {saved} are there")
