#!/usr/bin/python3
"""After a trigger's RAISE(ROLLBACK) among overlapping nested TypeORM transactions, later writes are confirmed and never saved.

It takes no fault, and no error is swallowed. `isClear` (clients/node/typeorm.js) lets anyone go if SQLite has no transaction,
so a waiting sibling's SAVEPOINT begins a new one. The outer rollback's ROLLBACK TO then fails, and nobody ever ends that
transaction. Every later write of the process joins it. A local file is right. The control's trigger has RAISE(ABORT).
"""

import json

from rig.applications import js, shop
from rig.packages import must
from rig.script import CONTROL, verdict

how = "ABORT" if CONTROL else "ROLLBACK"
db = shop(f"CREATE TRIGGER sold_out BEFORE INSERT ON log WHEN new.line = 1 BEGIN SELECT RAISE({how}, 'sold out'); END")
PROGRAM = """
    const { DataSource } = require("typeorm");
    const isDone = (promise) => promise.then(() => true, () => false);
    new DataSource({ type: "better-sqlite3", database: "shop.db" }).initialize().then(async (source) => {
      const item = (outer, n) => outer.transaction((manager) => manager.query("INSERT INTO log VALUES (?)", [n]));
      const told = [await isDone(source.transaction((outer) => Promise.all([0, 1, 2, 3, 4].map((n) => item(outer, n)))))];
      await sleep(1000);
      told.push(await isDone(source.query("INSERT INTO log VALUES ('later')")));
      await sleep(1000);
      console.log(JSON.stringify(told));
      process.exit();
    });
"""
whole, later = json.loads(must(js(PROGRAM)))
rows = [line for (line,) in db.execute("SELECT line FROM log")]
verdict(whole or rows != ["later"] * later, f"the order was confirmed: {whole}; a later write: {later}; saved: {rows}")
