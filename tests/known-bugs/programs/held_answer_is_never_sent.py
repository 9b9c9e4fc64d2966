#!/usr/bin/python3
"""A Node request answers inside its transaction and is saved, but its client gets no answer.

redoes: its COMMIT loses, and it runs the transaction again by itself without a second answer.   closes: it ends the socket after the response, which is mended.
No fault. The control has the same rival as the first, and leaves the repeat to `retry`.
"""
from lib import *

serve()
PROGRAM = '''
    const [name, extension] = process.argv.slice(2), pagefold = require("pagefold"), Database = require("better-sqlite3");
    const rival = require("async_hooks").AsyncResource.bind((sql) =>
      require("child_process").execFileSync("sqlite3", [":memory:", `.load ${extension}`, `.open file:${name}?vfs=pagefold`, ".timeout 60000", sql]));
    pagefold.load({ files: `${name}.db=${name}`, writers: "many" });
    const db = new Database(`${name}.db`);
    let attempts = 0;
    const order = db.transaction((answer) => {
      const n = db.prepare("SELECT n FROM seats").pluck().get();
      db.prepare("UPDATE seats SET n = ?").run(n - 1);
      db.prepare("INSERT INTO orders VALUES (?)").run(n);
      if (!attempts++ && name !== "closes") rival("UPDATE seats SET n = n - 1");
      answer();
    });
    const book = pagefold.retry((request, response) => {
      try {
        order(() => (response.end("booked"), name === "closes" && request.socket.end()));
      } catch (error) {
        if (name !== "redoes") throw error;
        order(() => {});
      }
    }, { timeout: 60000 });
    const server = require("http").createServer(book).listen(0, "127.0.0.1", async () => {
      console.log(await fetch(`http://127.0.0.1:${server.address().port}`).then((it) => it.status, () => 0));
      process.exit();
    });
'''


def outcome(name):
    (db := connect(name)).executescript('CREATE TABLE orders(seat); CREATE TABLE seats AS SELECT 9 AS n')
    status = int(must(with_node_package(PROGRAM, name, BIN + '/libpagefold')))
    return status, db.execute('SELECT count(*) FROM orders').fetchone()[0]


need(outcome('control') == (200, 1), 'the control failed')
results = {name: outcome(name) for name in ('redoes', 'closes')}
verdict(set(results.values()) != {(200, 1)}, 'status (0 is no answer) and saved orders: %s' % results)
