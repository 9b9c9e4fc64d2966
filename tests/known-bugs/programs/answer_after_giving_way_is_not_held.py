#!/usr/bin/python3
"""A Node transaction that has only read gives way to a write outside `retry`. Its request answers and then writes, and is not saved.

No fault. The control has the same rival, and no such write.
"""
from lib import *

serve()
PROGRAM = '''
    const [name, extension] = process.argv.slice(2), pagefold = require("pagefold"), Database = require("better-sqlite3");
    const outside = require("async_hooks").AsyncResource.bind((work) => work());
    const rival = (sql) => outside(() =>
      require("child_process").execFileSync("sqlite3", [":memory:", `.load ${extension}`, `.open file:${name}?vfs=pagefold`, ".timeout 60000", sql]));
    pagefold.load({ files: `${name}.db=${name}`, writers: "many" });
    const db = new Database(`${name}.db`);
    let attempts = 0;
    const book = pagefold.retry(async (request, response) => {
      db.exec("BEGIN");
      try {
        const n = db.prepare("SELECT n FROM seats").pluck().get();
        await null;
        if (!attempts++) {
          rival("UPDATE seats SET n = n - 1");
          if (name !== "control") outside(() => db.exec("INSERT INTO log VALUES (1)"));
        }
        response.statusCode = 201;
        response.end("booked");
        db.prepare("UPDATE seats SET n = ?").run(n - 1);
        db.prepare("INSERT INTO orders VALUES (?)").run(n);
        db.exec("COMMIT");
      } catch (error) {
        if (db.inTransaction) db.exec("ROLLBACK");
        throw error;
      }
    }, { timeout: 60000 });
    const fail = (response) => response.headersSent || response.writeHead(500).end();
    const server = require("http").createServer((request, response) => book(request, response).catch(() => fail(response))).listen(0, "127.0.0.1", async () => {
      console.log(await fetch(`http://127.0.0.1:${server.address().port}`).then((it) => it.status, () => 0));
      process.exit();
    });
'''


def outcome(name):
    (db := connect(name)).executescript('CREATE TABLE orders(seat); CREATE TABLE log(n); CREATE TABLE seats AS SELECT 9 AS n')
    status = int(must(with_node_package(PROGRAM, name, BIN + '/libpagefold')))
    return status, db.execute('SELECT count(*) FROM orders').fetchone()[0]


need(outcome('control') == (201, 1), 'the control failed')
result = outcome('shop')
verdict(result == (201, 0), 'the status was %d, and %d orders are saved' % result)
