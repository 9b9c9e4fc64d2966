#!/usr/bin/python3
"""A TypeORM transaction is confirmed with nothing saved, if an outage has failed one nested transaction and two more follow.

The I/O error ends the whole transaction, and the late ROLLBACK TO leaves an empty one, which the next SAVEPOINT ends. Since
1ae91d9d that item has a runner of its own, so nothing lowers the count. The SAVEPOINT after that begins a new SQLite
transaction, whose write is refused, and the outer COMMIT commits that. `STEPS` (clients/node/typeorm.js) never notes that the
levels have lost their transaction. In the control the item throws an error of its own.
"""

import json
import os

from rig.applications import js, serve
from rig.connections import connect
from rig.packages import must
from rig.script import verdict

os.environ["PAGEFOLD_TIMEOUT"] = "1"
server, db = serve(), connect("shop")
db.executescript(
    "CREATE TABLE log(line); CREATE TABLE cold(v);"
    "WITH c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 3000) INSERT INTO cold SELECT randomblob(900) FROM c"
)
PROGRAM = """
    const { DataSource } = require("typeorm"), server = Number(process.argv[3]);
    const outcome = (promise) => promise.then(() => "ok", (error) => error.code);
    const item = (outer, n) => outer.transaction(async (manager) => {
      await manager.query("INSERT INTO log VALUES (?)", [n]);
      if (n !== 1) return;
      if (CONTROL) throw Object.assign(new Error(), { code: "sold out" });
      process.kill(server, "SIGSTOP");
      await manager.query("SELECT sum(length(v)) FROM cold").finally(() => (process.kill(server, "SIGCONT"), sleep(300)));
    });
    new DataSource({ type: "better-sqlite3", database: "shop.db" }).initialize().then(async (source) => {
      const items = [], whole = await outcome(source.transaction(async (outer) => {
        await outer.query("INSERT INTO log VALUES (?)", ["order"]);
        for (const n of [0, 1, 2, 3]) items.push(await outcome(item(outer, n)));
      }));
      console.log(JSON.stringify([whole, items]));
    });
"""
whole, items = json.loads(must(js(PROGRAM, server.pid)))
rows = [line for (line,) in db.execute("SELECT line FROM log")]
expected = ["order", *(n for n in range(4) if items[n] == "ok")] if whole == "ok" else []
verdict(rows != expected, f"the transaction: {whole}; its items: {items}; saved: {rows}")
