#!/usr/bin/python3
"""A Node request whose transaction has given way to a write outside `retry` still goes on to its effect, and is left half done.

The card is charged, the COMMIT is busy, and the order is not saved. No fault. With no such write, the control, it begins again first.
"""
from lib import *

serve()
PROGRAM = '''
    const [name, extension] = process.argv.slice(2), pagefold = require("pagefold"), Database = require("better-sqlite3");
    pagefold.load({ files: `${name}.db=${name}`, writers: "many" });
    const rival = (sql) => require("child_process").execFileSync("sqlite3", [":memory:", `.load ${extension}`, `.open file:${name}?vfs=pagefold`, ".timeout 60000", sql]);
    const db = new Database(`${name}.db`, { timeout: 60000 });
    (async () => {
      let goOn, charges = 0;
      const waited = new Promise((it) => (goOn = it));
      const order = pagefold.retry(async () => {
        db.exec("BEGIN");
        try {
          db.exec("INSERT INTO orders VALUES ('mine')");
          await waited;
          pagefold.noteEffects(), charges++;
          db.exec("COMMIT");
        } catch (error) {
          db.exec("ROLLBACK");
          throw error;
        }
      }, { timeout: 60000 })();
      rival("INSERT INTO orders VALUES ('rival')");
      if (name === "shop") db.exec("INSERT INTO orders VALUES ('timer')");
      goOn();
      await order.catch(console.error);
      console.log(charges);
      process.exit();
    })();
'''


def outcome(name):
    (db := connect(name)).execute('CREATE TABLE orders(who)')
    charges = int(must(with_node_package(PROGRAM, name, BIN + '/libpagefold')))
    return charges, db.execute("SELECT count(*) FROM orders WHERE who = 'mine'").fetchone()[0]


need(outcome('control') == (1, 1), 'the control failed')
charges, orders = outcome('shop')
verdict(charges != orders, '%d charges for %d orders' % (charges, orders))
