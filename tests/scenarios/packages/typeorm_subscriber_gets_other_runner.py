#!/usr/bin/python3
"""A TypeORM subscriber's `event.queryRunner` is not the transaction's, so hooks that are kept by their runner never run.

Cause: each caller gets a proxy of the runner, but the broadcaster still has the runner itself. The control is on a local file.
"""

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

shop()
ran = must(
    js("""
    const { DataSource } = require("typeorm"), hooks = new WeakMap();
    new DataSource({ type: "better-sqlite3", database: CONTROL ? "local.sqlite" : "shop.db" }).initialize().then((source) => {
      source.subscribers.push({ afterTransactionCommit: (event) => hooks.get(event.queryRunner)?.() });
      return source.transaction(async (manager) => {
        await manager.query("CREATE TABLE t(n)");
        hooks.set(manager.queryRunner, () => console.log("ran"));
      });
    });
""")
)
verdict(not ran, f"the hook after the commit {ran or 'never ran'}")
