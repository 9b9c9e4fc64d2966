#!/usr/bin/python3
"""Under `retry`, what was sent through TypeORM's data source before its BEGIN had answered was saved outside that transaction.

Control: each statement is awaited.
"""

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

db = shop()
told = must(
    js("""
    (async () => {
      const source = await new (require("typeorm").DataSource)({ type: "better-sqlite3", database: "shop.db" }).initialize();
      const sql = (text) => () => source.query(text), add = (line) => sql(`INSERT INTO log VALUES ('${line}')`);
      const nested = (line) => () => source.transaction((it) => it.query(`INSERT INTO log VALUES ('${line}')`));
      const built = (line) => () => source.createQueryBuilder().insert().into("log", ["line"]).values({ line }).execute();
      const send = async (steps) => {
        if (CONTROL) for (const it of steps) await it(); else await Promise.all(steps.map((it) => it()));
      };
      for (const batches of [
        [[sql("BEGIN"), add("undone"), built("undone"), nested("undone")], [sql("ROLLBACK")]],
        [[sql("BEGIN"), add("undone"), sql("ROLLBACK")]],
        [[sql("BEGIN"), add("a"), sql("COMMIT"), sql("BEGIN IMMEDIATE"), add("undone")], [sql("ROLLBACK")]],
        [[sql("BEGIN"), add("b"), built("c"), nested("d")], [sql("COMMIT")]],
      ]) {
        const run = pagefold.retry(async () => { for (const it of batches) await send(it); });
        console.log(await run().then(() => "ok", (error) => error.message));
      }
    })();
""")
).splitlines()
saved = sorted(line for (line,) in db.execute("SELECT line FROM log"))
verdict(told != ["ok"] * 4 or saved != list("abcd"), f"the functions were told {told}, and saved {saved}")
