#!/usr/bin/python3
"""A Node transaction that a stranger's write has rolled back is left open, with the lock, if its next statement throws and gets no ROLLBACK.

Later requests are then acknowledged and never saved, and no other process can write. No fault. The stranger is outside `retry`.
The handler has no `catch`, and on a local file nothing in it fails. With no stranger, the control, that is repeated.
"""
from lib import *

serve()
PROGRAM = '''
    const [name, writes, extension] = process.argv.slice(2), pagefold = require("pagefold"), Database = require("better-sqlite3");
    pagefold.load({ files: `${name}.db=${name}`, writers: "many" });
    const rival = (sql) => require("child_process").spawnSync("sqlite3", [":memory:", `.load ${extension}`, `.open file:${name}?vfs=pagefold`, ".timeout 4000", sql]).status;
    const db = new Database(`${name}.db`), told = (it) => it.then(() => "ok", (error) => error.message);
    (async () => {
      let goOn;
      const waited = new Promise((it) => (goOn = it));
      const first = told(pagefold.retry(async () => {
        db.exec("BEGIN");
        db.exec("INSERT INTO orders(who) VALUES ('first')");
        await waited;
        db.exec("INSERT INTO log VALUES (0)");
        db.exec("COMMIT");
      })());
      rival("INSERT INTO orders(who) VALUES ('rival')");
      if (writes === "yes") db.exec("INSERT INTO log VALUES (1)");
      goOn();
      const answers = [await first, await told(pagefold.retry(async () => db.exec("INSERT INTO orders(who) VALUES ('later')"))())];
      console.log(JSON.stringify([...answers, rival("INSERT INTO orders(who) VALUES ('other')") ? "locked out" : "ok"]));
      process.exit();
    })();
'''


def outcome(writes):
    (db := connect(writes)).executescript('CREATE TABLE orders(id INTEGER PRIMARY KEY, who); CREATE TABLE log(n)')
    answers = eval(must(with_node_package(PROGRAM, writes, writes, BIN + '/libpagefold')))
    return dict(zip(('first', 'later', 'other'), answers)), sorted(who for who, in db.execute('SELECT who FROM orders'))


RIGHT = dict.fromkeys(('first', 'later', 'other'), 'ok'), ['first', 'later', 'other', 'rival']
need(outcome('no') == RIGHT, 'the control failed')
result = outcome('yes')
verdict('later' not in result[1] or result[0]['other'] != 'ok', 'the answers were %s, and these are saved: %s' % result)
