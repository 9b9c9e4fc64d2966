#!/usr/bin/python3
"""Two Node processes stop each other for a busy timeout, if each writes one database on a bare connection while a function of
its own awaits in the other.

Cause: such a write waits inside SQLite, which stops the event loop, and so the function that has the other's lock. It can't be
put off as Knex's are (clients/node/holders.js), since its caller does not await. The control gives the write to a function.
"""

import json

from rig.applications import MODE, NODE, serve
from rig.connections import connect
from rig.packages import must, with_node_package
from rig.script import verdict

serve()
for name in "one", "two":
    connect(name).executescript("CREATE TABLE stock(n); INSERT INTO stock VALUES (0)")
PROGRAM = """
    const { fork } = require("child_process"), { once } = require("events");
    async function worker(own, other) {
      const [knex, db] = [makeKnex(own), new Database(other)];
      const write = () => db.prepare("UPDATE stock SET n = n + 1").run();
      let haveLocks;
      const bothHave = new Promise((resolve) => (haveLocks = resolve));
      const outcome = bothHave.then(() => (CONTROL ? pagefold.transaction(db, write, { timeout: 60000 }) : write()));
      const told = outcome.then(() => "saved", (error) => error.code);
      await pagefold.transaction(knex, async (trx) => {
        await trx("stock").increment("n");
        process.send("locked"), await once(process, "message");
        haveLocks(), await sleep(10);
      });
      process.send(await told, () => process.exit());
    }
    async function main() {
      const workers = [["one.db", "two.db"], ["two.db", "one.db"]].map((it) => fork(__filename, [process.argv[2], ...it]));
      const answers = () => Promise.all(workers.map(async (it) => (await once(it, "message"))[0]));
      await answers();
      for (const it of workers) it.send("go");
      console.log(JSON.stringify(await answers()));
    }
    process.send ? worker(...process.argv.slice(3)) : main();
"""
told = json.loads(must(with_node_package(NODE.replace("shop.db=shop", "one.db=one,two.db=two") + PROGRAM, MODE)))
verdict("SQLITE_BUSY" in told, f"the two writes: {told}")
