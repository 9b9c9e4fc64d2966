#!/usr/bin/python3
"""`retry` repeats a request that has begun its response through Koa's `ctx.res` or Fastify's `reply.raw`, so the client gets that part twice, with a 200.

The handler streams the rows that are due, and then marks them as sent in a transaction, which loses once.
No fault. The control is given Node's own response, and is not repeated.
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
    const mark = db.transaction(() => {
      db.prepare("UPDATE exports SET n = ?").run(db.prepare("SELECT n FROM exports").pluck().get() + 1);
      if (!attempts++) rival("UPDATE exports SET n = n * 2");
    });
    const send = pagefold.retry((given) => {
      const response = given.res ?? given.raw ?? given;
      // The first response in each second would start a timer for its date, which happens to stop a repeat.
      response.sendDate = false;
      response.write("payment;");
      mark();
      response.end();
    }, { timeout: 60000 });
    const WAYS = { control: (it) => it, koa: (res) => ({ res }), fastify: (raw) => ({ raw, get sent() { return raw.writableEnded; } }) };
    const server = require("http").createServer((_, it) => send(WAYS[name](it)).catch(() => it.destroy())).listen(0, "127.0.0.1", async () => {
      console.log(await fetch(`http://127.0.0.1:${server.address().port}`).then((it) => it.text()).catch(() => "cut off"));
      process.exit();
    });
'''


def body(name):
    connect(name).execute('CREATE TABLE exports AS SELECT 9 AS n')
    return must(with_node_package(PROGRAM, name, BIN + '/libpagefold'))


RIGHT = {'payment;', 'cut off'}
need(body('control') in RIGHT, 'the control failed')
results = {name: body(name) for name in ('koa', 'fastify')}
verdict(not RIGHT.issuperset(results.values()), 'one row was sent, and the client got %s' % results)
