#!/usr/bin/python3
"""Without `retry`, a write that is sent through TypeORM's data source behind an unawaited BEGIN is saved despite the ROLLBACK.

Cause: each statement has a runner of its own, and nothing tells such a write from another request's.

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
      const source = await new (require("typeorm").DataSource)({ type: "better-sqlite3", database: "shop.db" }).initialize();
      const run = () => Promise.allSettled(["BEGIN", "INSERT INTO log VALUES (1)", "ROLLBACK"].map((it) => source.query(it)));
      console.log((await (CONTROL ? pagefold.retry(run) : run)()).map((it) => it.status).join());
    })();
""")
)
saved = one(db, "SELECT count(*) FROM log")
verdict(saved > 0, f"the statements were {told}, and {saved} rows are saved")
