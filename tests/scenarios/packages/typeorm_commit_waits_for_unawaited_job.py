#!/usr/bin/python3
"""A TypeORM transaction stalls for 10 s and is rolled back, if it has started a job that it does not await, and the job's own
transaction lasts that long. The job's fails too.

The job inherits the context, so it is nested. `isClear` (clients/node/typeorm.js) has the outer commit wait for it, and
`Line.wait` gives up. The control starts the job after the commit.
"""

import json

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    const { DataSource } = require("typeorm");
    new DataSource({ type: "better-sqlite3", database: "shop.db" }).initialize().then(async (source) => {
      const outcome = (promise) => promise.then(() => "saved", (error) => error.message);
      const start = () => outcome(source.transaction((manager) => sleep(11000).then(() => manager.query("SELECT 1"))));
      let job;
      const order = await outcome(source.transaction(async (manager) => {
        if (!CONTROL) job = start();
        await manager.query("INSERT INTO log VALUES (1)"), await sleep(10);
      }));
      console.log(JSON.stringify([order, await (job ?? start())]));
    });
"""
order, job = json.loads(must(js(PROGRAM)))
verdict(order != "saved", f"the order: {order}; its job: {job}")
