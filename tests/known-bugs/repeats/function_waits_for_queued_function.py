#!/usr/bin/python3
"""A Knex function stalls for its timeout if it awaits a queue's worker that calls `pagefold.transaction` on another connection.

Cause: the worker was started earlier, so it is not known to work for the function. The control calls the job itself.
"""

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

shop()
took = must(
    js("""
    const { EventEmitter, on } = require("events"), queue = new EventEmitter(), db = new Database("shop.db"), began = Date.now();
    const log = () => pagefold.transaction(db, () => db.exec("INSERT INTO log VALUES (1)"));
    (async () => { for await (const [done] of on(queue, "job")) done(await log()); })();
    pagefold.transaction(makeKnex(), async (trx) => {
      await trx("stock").decrement("n");
      await (CONTROL ? log() : new Promise((done) => queue.emit("job", done)));
    }).then(() => (console.log(Date.now() - began), process.exit()));
""")
)
verdict(int(took) > 5000, f"the function took {took} ms")
