#!/usr/bin/python3
"""Under `retry`, statements that are sent through TypeORM's data source behind an unawaited BEGIN or SAVEPOINT must run in order,
as on a local file. That includes those behind the ROLLBACK.

Control: each statement is awaited.
"""

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

PROGRAM = """
    (async () => {
      const source = await new (require("typeorm").DataSource)({ type: "better-sqlite3", database: "shop.db" }).initialize();
      const run = pagefold.retry(async (texts) => {
        if (CONTROL) for (const it of texts) await source.query(it); else await Promise.all(texts.map((it) => source.query(it)));
      });
      console.log(await run(process.argv.slice(3)).then(() => "ok", (error) => error.message.slice(0, 70)));
      process.exit(0);
    })();
"""
ADD = "INSERT INTO log VALUES (1)"
UNDONE = "INSERT INTO log VALUES (0)"
BATCHES = (
    ["BEGIN", UNDONE, "ROLLBACK", ADD],
    ["SAVEPOINT a", ADD, "RELEASE a"],
    ["/* first */ BEGIN", UNDONE, "-- last\nROLLBACK", ADD],
    ["BEGIN", ADD, "SAVEPOINT a", UNDONE, "ROLLBACK TO a", "COMMIT", "BEGIN", UNDONE, "ROLLBACK"],
)
db = shop()
told = [must(js(PROGRAM, *it)) for it in BATCHES]
saved = [line for (line,) in db.execute("SELECT line FROM log")]
verdict(told != ["ok"] * 4 or saved != [1] * 4, f"the functions were told {told}, and saved {saved}")
