#!/usr/bin/python3
"""If TypeORM is bundled, of three transactions that begin together, those that are confirmed are lost if the second rolls back.

As typeorm_overlap_loses_confirmed_commit.py. The package looked for TypeORM in `require.cache`, where a bundle leaves nothing of
it, and nor does this program. The control leaves it there.
"""

import json

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

db = shop("CREATE TABLE t(n)")
PROGRAM = """
    const { DataSource } = require("typeorm");
    for (const file of Object.keys(require.cache)) if (!CONTROL && file.includes("/typeorm/")) delete require.cache[file];
    new DataSource({ type: "better-sqlite3", database: "shop.db" }).initialize().then(async (source) => {
      console.log(JSON.stringify(await Promise.all([0, 1, 2].map((n) => source.transaction(async (manager) => {
        await manager.query("INSERT INTO t VALUES (?)", [n]), await sleep(50 + 50 * n);
        await manager.query("INSERT INTO t VALUES (?)", [n]);
        if (n === 1) throw new Error("sold out");
      }).then(() => true, () => false)))));
    });
"""
told = json.loads(must(js(PROGRAM)))
saved = [db.execute("SELECT count(*) FROM t WHERE n = ?", [n]).fetchone()[0] for n in range(3)]
verdict((told, saved) != ([True, False, True], [2, 0, 2]), f"confirmed: {told}; saved of two rows each: {saved}")
