#!/usr/bin/python3
"""A Node handler under `retry` gives its turn up as a stream, and then writes while a later one's transaction awaits.

It gets a busy error, and its write is not saved. That must be on the same connection, and no transaction may have
awaited there before the stream began, or else it keeps its turn for its `timeout`. The control's handler writes at once.
Cause: a statement can't wait for that transaction without stopping the event loop, and to join it could lose the write.
"""
from rig.applications import serve
from rig.packages import must, with_node_package
from rig.script import need, verdict

PROGRAM = """
    const { load, retry } = require("pagefold"), { setTimeout: sleep } = require("timers/promises"), pause = process.argv[2];
    load({ files: "shop.db=shop", writers: "many" });
    const db = new (require("better-sqlite3"))("shop.db").exec("CREATE TABLE IF NOT EXISTS t(a)");
    const slow = retry(async () => (await sleep(+pause), db.exec("INSERT INTO t VALUES (1)")));
    slow({ headersSent: true }).then(() => "saved", (error) => error.code).then(console.log);
    retry(async () => (db.exec("BEGIN"), await sleep(2000), db.exec("COMMIT")))();
"""
serve()
need(must(with_node_package(PROGRAM, 0)) == "saved", "the control failed")
outcome = must(with_node_package(PROGRAM, 1500))
verdict(outcome != "saved", "the slow handler ended with " + outcome)
