#!/usr/bin/python3
"""Over HTTP/2, a request answers inside its transaction through Koa's `ctx.res.writeHead`, and loses. Its stream is reset, and it is then repeated and saved.

No fault. The control is given Node's own response, and is reset and not saved.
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
    const book = pagefold.retry((given) => {
      const response = given.res ?? given;
      // The first response in each second would start a timer for its date, which happens to stop a repeat.
      response.sendDate = false;
      order(() => response.writeHead(201).end("booked"));
    }, { timeout: 60000 });
    const asKoa = (res) => ({ res, get headerSent() { return res.headersSent; } }), http2 = require("http2");
    let served;
    const server = http2.createServer((_, it) => (served = book(name === "control" ? it : asKoa(it)).catch(() => {}))).listen(0, "127.0.0.1", async () => {
      const stream = http2.connect(`http://127.0.0.1:${server.address().port}`).request();
      console.log(await require("stream/consumers").text(stream).catch(() => "reset"));
      await served;
      process.exit();
    });
'''


def outcome(name):
    (db := connect(name)).executescript('CREATE TABLE orders(seat); CREATE TABLE seats AS SELECT 9 AS n')
    answer = must(with_node_package(PROGRAM, name, BIN + '/libpagefold')).strip()
    return answer, db.execute('SELECT count(*) FROM orders').fetchone()[0]


need(outcome('control') == ('reset', 0), 'the control failed')
result = outcome('koa')
verdict(result not in (('booked', 1), ('reset', 0)), 'the answer and saved orders: %s' % (result,))
