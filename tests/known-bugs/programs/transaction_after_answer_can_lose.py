#!/usr/bin/python3
"""A Node request that has answered is not repeated, and takes no lock for its next transaction. If that loses, it is acknowledged and not saved.

No fault. The control calls `noteEffects()` before it answers.
"""
from lib import *

serve()
PROGRAM = '''
    const [name, extension] = process.argv.slice(2), pagefold = require("pagefold"), Database = require("better-sqlite3");
    const rival = (sql) => require("child_process").spawnSync("sqlite3", [":memory:", `.load ${extension}`, `.open file:${name}?vfs=pagefold`, ".timeout 1000", sql]);
    pagefold.load({ files: `${name}.db=${name}`, writers: "many" });
    const db = new Database(`${name}.db`, { timeout: 60000 });
    pagefold.retry((response) => {
      if (name === "control") pagefold.noteEffects();
      response.headersSent = true;
      db.transaction(() => {
        const n = db.prepare("SELECT n FROM seats").pluck().get();
        rival("UPDATE seats SET n = n - 1");
        db.prepare("UPDATE seats SET n = ?").run(n - 1);
        db.prepare("INSERT INTO orders VALUES (1)").run();
      })();
    })({}).catch(console.error);
'''


def outcome(name):
    (db := connect(name)).executescript('CREATE TABLE orders(x); CREATE TABLE seats AS SELECT 9 AS n')
    must(with_node_package(PROGRAM, name, BIN + '/libpagefold'))
    return db.execute('SELECT count(*) FROM orders').fetchone()[0]


need(outcome('control') == 1, 'the control failed')
orders = outcome('shop')
verdict(orders != 1, '%d orders for one answer' % orders)
