#!/usr/bin/python3
"""Node, `writers: "many"`: a timer's write that meets a request's transaction throws SQLITE_BUSY, which ends a process that does not catch it.

On a local file, and on 0f4ad6b, it joins the transaction. It happens once on each connection, and with no other writer.
Cause: `turnAway` in clients/node/driver.js, which keeps that write from being lost with the transaction.
"""
from lib import *

serve()
done = with_node_package('''
    const Database = require("better-sqlite3"), pagefold = require("pagefold");
    pagefold.load({ files: "shop.db=shop", writers: "many" });
    const db = new Database("shop.db");
    db.exec("CREATE TABLE log(line)");
    setTimeout(() => db.exec("INSERT INTO log VALUES (1)"), 50);
    pagefold.retry(async () => {
      db.exec("BEGIN");
      await new Promise((go) => setTimeout(go, 300));
      db.exec("COMMIT");
    })().then(() => console.log("served"));
''')
need(done.returncode == 0 or 'SQLITE_BUSY' in done.stderr, done.stderr)
verdict(done.returncode, 'the process ended with status %d' % done.returncode)
