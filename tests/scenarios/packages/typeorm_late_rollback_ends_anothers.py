#!/usr/bin/python3
"""TypeORM: a request that awaits between its lost commit and its rollback rolls back another request's transaction, half of
which is then saved.

The control rolls back at once. No `retry` is used, against the manual. Breaks atomicity. 5645dc8 has it too. Cause:
the rival is kept out by the lock, so the first transaction is still open. The other begins inside it, and TypeORM rolls back the
innermost level whoever asks.
"""

from rig.applications import js, shop
from rig.packages import must
from rig.script import need, verdict

db = shop()
out = must(
    js("""
    (async () => {
      const db = await new (require("typeorm").DataSource)({ type: "better-sqlite3", database: "shop.db" }).initialize();
      const sell = async (loses) => {
        const runner = db.createQueryRunner();
        await runner.startTransaction();
        try {
          const [{ n }] = await runner.query("SELECT n FROM stock");
          await runner.query("UPDATE stock SET n = ?", [n - 1]);
          if (loses) rival("UPDATE stock SET n = 50");
          await runner.commitTransaction();
        } catch (error) {
          console.log("lost");
          if (!CONTROL) await sleep(200);
          await runner.rollbackTransaction();
        }
      };
      let other;
      for (const loses of [false, false, true]) {
        if (loses) other = sleep(50).then(() => db.transaction(async (it) => {
          await it.query("INSERT INTO log VALUES ('debit')"); await sleep(500);
              await it.query("INSERT INTO log VALUES ('credit')");
        })).then(() => "saved", (error) => error.message);
        await sell(loses);
      }
      console.log(await other);
    })();
""")
).splitlines()
need(out[0] == "lost", out)
rows = db.execute("SELECT * FROM log").fetchall()
verdict(len(rows) != (2 if out[1] == "saved" else 0), f"the other request was told {out[1]!r}; saved: {rows!r}")
