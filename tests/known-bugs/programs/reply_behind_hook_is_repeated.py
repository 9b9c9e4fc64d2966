#!/usr/bin/python3
"""A request that answers inside its transaction through Fastify's `reply` loses, is repeated and saved, and then has its connection closed.

That takes an `onSend` hook which waits for something that the request has not started, such as a session store's shared socket.
No fault. The control has no rival.
"""
from lib import *

serve(None, '--turn-lease', '0')
PROGRAM = '''
    const [name, extension] = process.argv.slice(2), pagefold = require("pagefold"), Database = require("better-sqlite3");
    const { AsyncResource } = require("async_hooks");
    const rival = AsyncResource.bind((sql) =>
      require("child_process").execFileSync("sqlite3", [":memory:", `.load ${extension}`, `.open file:${name}?vfs=pagefold`, ".timeout 60000", sql]));
    const askStore = AsyncResource.bind(() => require("timers/promises").setTimeout(2000));
    pagefold.load({ files: `${name}.db=${name}`, writers: "many" });
    const db = new Database(`${name}.db`);
    let attempts = 0;
    const book = pagefold.retry(db.transaction((request, reply) => {
      const n = db.prepare("SELECT n FROM seats").pluck().get();
      db.prepare("UPDATE seats SET n = ?").run(n - 1);
      db.prepare("INSERT INTO orders VALUES (?)").run(n);
      if (!attempts++ && name !== "control") rival("UPDATE seats SET n = n * 2");
      reply.send("booked");
    }), { timeout: 60000 });
    const asFastify = (raw) => ({ raw, get sent() { return raw.writableEnded; }, send(body) { askStore().then(() => raw.headersSent || raw.writeHead(200).end(body)); } });
    const server = require("http").createServer((request, raw) => book(request, asFastify(raw)).catch(() => {})).listen(0, "127.0.0.1", async () => {
      console.log(await fetch(`http://127.0.0.1:${server.address().port}`).then((it) => it.status, () => 0));
      process.exit();
    });
'''


def outcome(name):
    (db := connect(name)).executescript('CREATE TABLE orders(seat); CREATE TABLE seats AS SELECT 9 AS n')
    status = int(must(with_node_package(PROGRAM, name, BIN + '/libpagefold')))
    return status, db.execute('SELECT count(*) FROM orders').fetchone()[0]


need(outcome('control') == (200, 1), 'the control failed')
result = outcome('loses')
verdict(result not in ((200, 1), (0, 0)), 'status (0 is no answer) and saved orders: %s' % (result,))
