#!/usr/bin/python3
"""A Node request that answers inside its transaction takes no lock for that. If the COMMIT loses, it is acknowledged and not saved.

`retry` holds back only the `end` of Node's own response, so this one is of another kind.
No fault. The control calls `noteEffects()` just before it answers.
"""
from lib import *

serve()
PROGRAM = '''
    const [name, extension] = process.argv.slice(2), pagefold = require("pagefold"), Database = require("better-sqlite3");
    const rival = require("async_hooks").AsyncResource.bind((sql) =>
      require("child_process").execFileSync("sqlite3", [":memory:", `.load ${extension}`, `.open file:${name}?vfs=pagefold`, ".timeout 60000", sql]));
    pagefold.load({ files: `${name}.db=${name}`, writers: "many" });
    const db = new Database(`${name}.db`, { timeout: 60000 }), response = { headersSent: false };
    let attempts = 0;
    const book = db.transaction((response) => {
      const n = db.prepare("SELECT n FROM seats").pluck().get();
      if (!attempts++) rival("UPDATE seats SET n = n - 1");
      db.prepare("UPDATE seats SET n = ?").run(n - 1);
      db.prepare("INSERT INTO orders VALUES (?)").run(n);
      if (name === "control") pagefold.noteEffects();
      response.headersSent = true;
    });
    pagefold.retry(book, { timeout: 60000 })(response).catch(console.error).then(() => console.log(+response.headersSent));
'''


def outcome(name):
    (db := connect(name)).executescript('CREATE TABLE orders(seat); CREATE TABLE seats AS SELECT 9 AS n')
    answers = int(must(with_node_package(PROGRAM, name, BIN + '/libpagefold')))
    return answers, db.execute('SELECT count(*) FROM orders').fetchone()[0]


need(outcome('control') == (1, 1), 'the control failed')
answers, orders = outcome('shop')
verdict(answers > orders, '%d answers for %d orders' % (answers, orders))
