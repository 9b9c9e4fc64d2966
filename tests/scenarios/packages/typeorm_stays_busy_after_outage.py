#!/usr/bin/python3
"""After a short outage among overlapping nested TypeORM transactions, every later transaction of the process is busy, for good.

The I/O error ends the whole transaction. `isClear` (clients/node/typeorm.js) lets anyone go if SQLite has none, so a waiting
sibling sends its SAVEPOINT, which begins a new one. Each ROLLBACK TO of an older savepoint then fails, the count never falls,
and nobody ends that transaction. In the control the item throws an error of its own.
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
      await outcome(source.transaction(async (outer) => {
        await outer.query("INSERT INTO log VALUES (?)", ["order"]);
        await Promise.all([0, 1, 2].map((n) => item(outer, n)));
      }));
      const later = [];
      while (later.length < 2) later.push(await outcome(source.transaction((it) => it.query("INSERT INTO log VALUES (9)"))));
      console.log(JSON.stringify(later));
    });
"""
later = json.loads(must(js(PROGRAM, server.pid)))
verdict("ok" not in later, f"two transactions after the outage: {later}")
