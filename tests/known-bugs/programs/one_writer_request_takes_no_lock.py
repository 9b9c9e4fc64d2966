#!/usr/bin/python3
"""With `pagefold.load`'s default of one writer, a request in `retry` that has committed takes no lock for its next transaction, and is left half done.

The control has `writers: "many"`.
"""
from lib import *

serve()
PROGRAM = '''
    const [name, extension] = process.argv.slice(2), pagefold = require("pagefold"), Database = require("better-sqlite3");
    const rival = (sql) => require("child_process").spawnSync("sqlite3", [":memory:", `.load ${extension}`, `.open file:${name}?vfs=pagefold`, ".timeout 1000", sql]);
    pagefold.load({ files: `${name}.db=${name}`, writers: name === "control" ? "many" : undefined });
    const db = new Database(`${name}.db`);
    pagefold.retry(() => {
      db.prepare("INSERT INTO payments VALUES (1)").run();
      db.transaction(() => {
        const n = db.prepare("SELECT n FROM seats").pluck().get();
        rival("UPDATE seats SET n = n - 1");
        db.prepare("UPDATE seats SET n = ?").run(n - 1);
        db.prepare("INSERT INTO orders VALUES (1)").run();
      })();
    })().catch(console.error);
'''


def outcome(name):
    (db := connect(name)).executescript('CREATE TABLE payments(x); CREATE TABLE orders(x); CREATE TABLE seats AS SELECT 9 AS n')
    must(with_node_package(PROGRAM, name, BIN + '/libpagefold'))
    return db.execute('SELECT (SELECT count(*) FROM payments), (SELECT count(*) FROM orders)').fetchone()


need(outcome('control') == (1, 1), 'the control failed')
payments, orders = outcome('shop')
verdict(payments != orders, '%d payments for %d orders' % (payments, orders))
