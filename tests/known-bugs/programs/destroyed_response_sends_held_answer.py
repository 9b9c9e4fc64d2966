#!/usr/bin/python3
"""A Node request ends its response inside a transaction, and then destroys it. That sends the answer that was held, so it is acknowledged and not saved if the COMMIT loses.

No fault. The control has the same rival, and does not destroy its response.
"""
from lib import *

serve(None, '--turn-lease', '0')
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
      if (!attempts++) rival("UPDATE seats SET n = n * 2");
      answer();
    });
    const book = pagefold.retry((request, response) => order(() => (response.end("booked"), name === "control" || response.destroy())), { timeout: 60000 });
    let served;
    const server = require("http").createServer((...args) => (served = book(...args).catch(() => {}))).listen(0, "127.0.0.1", async () => {
      console.log(await fetch(`http://127.0.0.1:${server.address().port}`).then((it) => it.text()).catch(() => "none"));
      await served;
      process.exit();
    });
'''


def outcome(name):
    (db := connect(name)).executescript('CREATE TABLE orders(seat); CREATE TABLE seats AS SELECT 9 AS n')
    answer = must(with_node_package(PROGRAM, name, BIN + '/libpagefold')).strip()
    return answer, db.execute('SELECT count(*) FROM orders').fetchone()[0]


need(outcome('control') == ('booked', 1), 'the control failed')
result = outcome('destroys')
verdict(result == ('booked', 0), 'the answer and saved orders: %s' % (result,))
