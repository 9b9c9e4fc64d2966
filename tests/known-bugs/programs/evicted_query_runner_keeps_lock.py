#!/usr/bin/python3
"""The transaction of a TypeORM query runner that a stranger's write has rolled back is left open, with the lock, if it gets no ROLLBACK.

Later requests are then acknowledged and never saved, and no other process can write. No fault. The stranger is outside `retry`.
The handler has no `catch`, and on a local file nothing in it fails. The control has no rival and no stranger.
"""
from lib import *

serve()
PROGRAM = '''
    const [name, writes, extension] = process.argv.slice(2), pagefold = require("pagefold"), { DataSource } = require("typeorm");
    pagefold.load({ files: `${name}.db=${name}`, writers: "many" });
    const rival = (sql) => require("child_process").spawnSync("sqlite3", [":memory:", `.load ${extension}`, `.open file:${name}?vfs=pagefold`, ".timeout 4000", sql]).status;
    const told = (it) => it.then(() => "ok", (error) => error.message);
    (async () => {
      const db = await new DataSource({ type: "better-sqlite3", database: `${name}.db` }).initialize(), runner = db.createQueryRunner();
      let goOn, hasBegun;
      const waited = new Promise((it) => (goOn = it)), begun = new Promise((it) => (hasBegun = it));
      const first = told(pagefold.retry(async () => {
        await runner.startTransaction();
        await runner.query("INSERT INTO orders(who) VALUES ('first')");
        hasBegun(), await waited;
        await runner.query("INSERT INTO log VALUES (0)");
        await runner.commitTransaction();
      })());
      await begun;
      if (writes === "yes") rival("INSERT INTO orders(who) VALUES ('rival')");
      if (writes === "yes") await db.query("INSERT INTO log VALUES (1)");
      goOn();
      const answers = [await first, await told(pagefold.retry(async () => db.query("INSERT INTO orders(who) VALUES ('later')"))())];
      console.log(JSON.stringify([...answers, rival("INSERT INTO orders(who) VALUES ('other')") ? "locked out" : "ok"]));
      process.exit();
    })();
'''


def outcome(writes):
    (db := connect(writes)).executescript('CREATE TABLE orders(id INTEGER PRIMARY KEY, who); CREATE TABLE log(n)')
    answers = eval(must(with_node_package(PROGRAM, writes, writes, BIN + '/libpagefold')))
    return dict(zip(('first', 'later', 'other'), answers)), sorted(who for who, in db.execute('SELECT who FROM orders'))


RIGHT = dict.fromkeys(('first', 'later', 'other'), 'ok'), ['first', 'later', 'other']
need(outcome('no') == RIGHT, 'the control failed')
result = outcome('yes')
verdict('later' not in result[1] or result[0]['other'] != 'ok', 'the answers were %s, and these are saved: %s' % result)
