#!/usr/bin/python3
"""Without `retry`, of three TypeORM transactions that begin together, those that are confirmed are lost if the second rolls back.

Cause: they are nested in each other, and the first's commit is only a RELEASE. The control is on a local file, where none is
confirmed.
"""

import json

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

shop()
told, rows = json.loads(
    must(
        js("""
    const { DataSource } = require("typeorm"), database = CONTROL ? "local.sqlite" : "shop.db";
    new DataSource({ type: "better-sqlite3", database }).initialize().then(async (source) => {
      await source.query("CREATE TABLE t(n)");
      const told = await Promise.all([0, 1, 2].map((n) => source.transaction(async (manager) => {
        await manager.query("INSERT INTO t VALUES (?)", [n]), await sleep(50 + 50 * n);
        await manager.query("INSERT INTO t VALUES (?)", [n]);
        if (n === 1) throw new Error("sold out");
      }).then(() => true, () => false)));
      console.log(JSON.stringify([told, (await source.query("SELECT n FROM t")).map((it) => it.n)]));
    });
""")
    )
)
saved = [rows.count(n) for n in range(3)]
verdict(any(told[n] and saved[n] != 2 for n in range(3)), f"confirmed: {told}; saved of two rows each: {saved}")
