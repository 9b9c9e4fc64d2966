#!/usr/bin/python3
"""Without `retry`, TypeORM's data source refuses a BEGIN. Writes that are sent behind it unawaited must not be saved, and a later
one must be.

Control: the statements are sent under `retry`.
"""

from rig.applications import js, shop
from rig.connections import one
from rig.packages import must
from rig.script import verdict

db = shop()
told = must(
    js("""
    (async () => {
      const { DataSource, EntitySchema } = require("typeorm");
      const columns = { id: { type: Number, primary: true }, n: { type: Number } };
      const entities = [new EntitySchema({ name: "stock", columns })];
      const source = await new DataSource({ type: "better-sqlite3", database: "shop.db", entities }).initialize();
      const stock = source.getRepository("stock");
      const others = () => (CONTROL ? [] : [stock.insert({ id: 7, n: 1 }), stock.save({ id: 8, n: 1 })]);
      const send = (sql) => source.query(sql);
      const run = () => Promise.allSettled([send("BEGIN"), send("INSERT INTO log VALUES (1)"), ...others(), send("ROLLBACK")]);
      console.log((await (CONTROL ? pagefold.retry(run) : run)()).map((it) => it.status).join());
      await stock.insert({ id: 6, n: 1 });
    })();
""")
)
saved = one(db, "SELECT count(*) FROM log") + one(db, "SELECT count(*) FROM stock WHERE id > 6")
verdict(saved > 0, f"the statements were {told}, and {saved} rows are saved")
