#!/usr/bin/python3
"""A request whose COMMIT is the end of a script loses, and never rolls back. Its transaction outlasts it, and the next request fails with "interrupted".

So it is if the script is the whole transaction.
No ORM, no savepoint, no stranger and no fault. The control's COMMIT is a call of its own.
"""
from lib import *

serve()
PROGRAM = '''
    const [name, extension] = process.argv.slice(2), pagefold = require("pagefold"), Database = require("better-sqlite3");
    const rival = require("async_hooks").AsyncResource.bind((sql) =>
      require("child_process").execFileSync("sqlite3", [":memory:", `.load ${extension}`, `.open file:${name}?vfs=pagefold`, ".timeout 60000", sql]));
    pagefold.load({ files: `${name}.db=${name}`, writers: "many" });
    const db = new Database(`${name}.db`), told = (it) => it.then(() => "ok", (error) => error.message);
    let attempts = 0;
    db.function("pause", () => (attempts++ || rival("UPDATE seats SET n = n - 1"), 0));
    const book = pagefold.retry(() => {
      if (name === "whole") return db.exec("BEGIN; UPDATE seats SET n = n * 2 + pause(); INSERT INTO orders VALUES (1); COMMIT");
      db.exec("BEGIN");
      db.exec("UPDATE seats SET n = n - 1");
      if (!attempts++) rival("UPDATE seats SET n = n - 1");
      name === "control" ? db.exec("INSERT INTO orders VALUES (1)").exec("COMMIT") : db.exec("INSERT INTO orders VALUES (1); COMMIT");
    }, { timeout: 3000 });
    (async () => console.log(JSON.stringify([await told(book()), await told(book()), await told(pagefold.retry(() => db.exec("INSERT INTO orders VALUES (2)"), { timeout: 1000 })())])))();
'''


def outcome(name):
    (db := connect(name)).executescript('CREATE TABLE orders(n); CREATE TABLE seats AS SELECT 9 AS n')
    return eval(must(with_node_package(PROGRAM, name, BIN + '/libpagefold'))), db.execute('SELECT count(*) FROM orders').fetchone()[0]


need(outcome('control') == (['ok'] * 3, 3), 'the control failed')
results = {name: outcome(name) for name in ('shop', 'whole')}
verdict(any(answers[1:] != ['ok'] * 2 or orders < 2 for answers, orders in results.values()), 'answers and saved orders: %s' % results)
