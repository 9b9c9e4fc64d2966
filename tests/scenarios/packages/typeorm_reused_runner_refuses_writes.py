#!/usr/bin/python3
"""A TypeORM runner that is used again after `release()`, as SQLite's may be, has every write refused after one rollback.

`startTransaction` (clients/node/typeorm.js) keeps the mark "released", which goes only once no promise is ready. A loop over
TypeORM's promises never comes to that. The control is the same program on a local file.
"""

import json

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    const { DataSource } = require("typeorm");
    const database = CONTROL ? "local.sqlite" : "shop.db";
    new DataSource({ type: "better-sqlite3", database }).initialize().then(async (source) => {
      await source.query("CREATE TABLE line(id UNIQUE)");
      const runner = source.createQueryRunner(), errors = [];
      for (const id of [1, 1, 2, 3, 4, 5, 6, 7, 8, 9]) {
        await runner.startTransaction();
        try {
          await runner.query("INSERT INTO line VALUES (?)", [id]);
          await runner.commitTransaction();
        } catch (error) {
          errors.push(error.message);
          await runner.rollbackTransaction();
        } finally {
          await runner.release();
        }
      }
      console.log(JSON.stringify(errors));
    });
"""
errors = json.loads(must(js(PROGRAM)))
verdict(len(errors) != 1, f"{len(errors)} of 10 transactions failed, with one duplicate; the last: {errors[-1]}")
