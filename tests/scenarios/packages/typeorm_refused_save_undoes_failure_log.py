#!/usr/bin/python3
"""After a TypeORM `transaction(fn)` has failed and been awaited, the `save` in its `catch` is confirmed and then undone.

Another item of its `Promise.all` comes to a `save`, which begins its own transaction on the released runner. `startTransaction`
(clients/node/typeorm.js) lets that begin, but its write is refused. So it rolls back, with whatever has joined it meanwhile.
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
      let confirmed = 0;
      for (let order = 1; order <= 10; order++) {
        try {
          await source.transaction((manager) => Promise.all([1, 2, 3].map(async (item) => {
            const id = 100 * order + item;
            await manager.findOneBy(Line, { id });
            if (item === 3) await manager.insert(Line, { id: "not valid" });
            await manager.save(Line, { id });
            await manager.save(Line, { id: id + 10 });
          })));
        } catch {
          await source.manager.save(Failure, { id: order }).then(() => confirmed++, () => {});
        }
        await sleep(20);
      }
      console.log(JSON.stringify([confirmed, await source.manager.count(Failure)]));
    });
"""
confirmed, saved = json.loads(must(js(PROGRAM)))
verdict(saved != confirmed, f"{confirmed} saves were confirmed, and {saved} are there")
