#!/usr/bin/python3
"""A `save` that a failing TypeORM transaction starts on the data source is confirmed and undone, with all that follow it.

`wrap` (clients/node/typeorm.js) puts the rollback off until no promise is ready, if any query of the transaction has had to wait
for its turn. TypeORM's writes need nothing but promises, so a whole job that runs beside it joins the doomed transaction.
On a local file, which is the control, the ROLLBACK comes before the first of these saves.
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
      let confirmed = 0;
      const report = async () => {
        for (let id = 1; id <= 20; id++) await source.manager.save(Failure, { id }).then(() => confirmed++, () => {});
      };
      await source.transaction(async (manager) => {
        await Promise.all([1, 2].map((id) => manager.insert(Line, { id })));
        report();
        throw new Error("the card was declined");
      }).catch(() => {});
      await sleep(200);
      console.log(JSON.stringify([confirmed, await source.manager.count(Failure), await source.manager.count(Line)]));
    }));
"""
confirmed, saved, lines = json.loads(must(js(PROGRAM)))
verdict(saved != confirmed or lines, f"{confirmed} saves were confirmed, and {saved} are there; undone lines saved: {lines}")
