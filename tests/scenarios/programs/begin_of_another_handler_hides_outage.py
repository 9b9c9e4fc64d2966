#!/usr/bin/python3
"""On a connection that Node's handlers share, an order is lost though each of its statements succeeds, and its `COMMIT` too.

It takes the default settings but for a shorter timeout. While the order's handler awaits, a second one's
query meets an outage, and a third sends `BEGIN`. On a local file and in 0.2.0 that is refused, and the order's `COMMIT` tells
the truth.

No `BEGIN` may end that transaction, since its owner has heard of no failure. Once the owner has, the connection must work.

The control has no outage.
"""

import json

from rig.applications import MODE, serve
from rig.connections import SERIES
from rig.lone import elsewhere
from rig.packages import must, with_node_package
from rig.script import CONTROL, need, verdict

PROGRAM = """
const [, , mode, server, begin] = process.argv, sleep = require("timers/promises").setTimeout;
require("pagefold").load({ files: "shop.db=shop" });
const db = new (require("better-sqlite3"))("shop.db");
async function write(line, pause, sql = "BEGIN") {
  db.exec(sql);
  db.prepare("INSERT INTO log VALUES (?)").run(line);
  await pause;
  db.exec("COMMIT");
}
async function report() {
  if (mode !== "control") process.kill(+server, "SIGSTOP");
  try { db.prepare("SELECT sum(length(v)) FROM cold").get(); } finally { process.kill(+server, "SIGCONT"); }
}
const paid = sleep(100);
Promise.allSettled([write("order", paid), report(), write("other", paid.then(() => sleep(100)), begin)]).then(async (ends) => {
  // A failed `COMMIT` is told of once more, unless the program shows that it has heard.
  db.pragma("pagefold_error");
  await write("later", null, begin);
  console.log(JSON.stringify(ends.map((it) => it.status === "fulfilled" || it.reason.message)));
});
"""
server = serve()
elsewhere("shop", "CREATE TABLE log(line)", f"CREATE TABLE cold AS {SERIES % 300} SELECT randomblob(900) AS v FROM q")
wrong = []
for begin in "BEGIN", "BEGIN IMMEDIATE":
    elsewhere("shop", "DELETE FROM log")
    order, report, other = json.loads(must(with_node_package(PROGRAM, MODE, str(server.pid), begin, PAGEFOLD_TIMEOUT="2s")))
    need(CONTROL or report is not True, "the query met no outage")
    saved = [line for (line,) in elsewhere("shop", "SELECT line FROM log")]
    if saved != ["order"] * (order is True) + ["other"] * (other is True) + ["later"]:
        wrong.append(f"with {begin} the order was told {order!r}, the other {other!r}, and the log has {saved}")
verdict(wrong, "; ".join(wrong) or "what was confirmed is what was saved")
