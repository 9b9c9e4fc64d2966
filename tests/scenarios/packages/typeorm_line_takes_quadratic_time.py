#!/usr/bin/python3
"""A `Promise.all` of thousands of TypeORM transactions takes time by the square of their number.

`Line.move` (clients/node/nesting.js) asks every waiter whether it may go, several times for each transaction, and each also
has a timer of 100 ms. The control runs them in batches of 50.
"""

import json

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    const { DataSource } = require("typeorm");
    new DataSource({ type: "better-sqlite3", database: "shop.db" }).initialize().then(async (source) => {
      const run = async (size) => {
        const began = process.cpuUsage();
        for (let done = 0; done < 6000; done += size) {
          await Promise.all(Array.from({ length: size }, () => source.transaction((manager) => manager.query("SELECT 1"))));
        }
        return process.cpuUsage(began).user / 1e6;
      };
      console.log(JSON.stringify([await run(50), await run(CONTROL ? 50 : 6000)]));
    });
"""
batched, together = json.loads(must(js(PROGRAM)))
verdict(together > 5 * batched, f"6,000 transactions took {together:.1f} s of processor time, and {batched:.1f} s in batches")
