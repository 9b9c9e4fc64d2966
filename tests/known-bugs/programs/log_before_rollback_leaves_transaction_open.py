#!/usr/bin/python3
"""A Node handler whose overtaken transaction fails, and that logs to a second database before its ROLLBACK, never gets to that.

The log's write is an effect, and throws a busy error. The transaction stays open, and the next request's write fails. No fault.
The control rolls back first.
"""
from lib import *

serve()
PROGRAM = '''
    const [name, extension] = process.argv.slice(2), pagefold = require("pagefold"), Database = require("better-sqlite3");
    pagefold.load({ files: `${name}.db=${name},!log.db`, writers: "many" });
    const rival = (sql) => require("child_process").spawnSync("sqlite3", [":memory:", `.load ${extension}`, `.open file:${name}?vfs=pagefold`, ".timeout 4000", sql]).status;
    const db = new Database(`${name}.db`), log = new Database("log.db"), told = (it) => it.then(() => "ok", (error) => error.message);
    log.exec("CREATE TABLE IF NOT EXISTS errors(text)");
    (async () => {
      let goOn;
      const waited = new Promise((it) => (goOn = it));
      const first = told(pagefold.retry(async () => {
        db.exec("BEGIN");
        try {
          db.exec("INSERT INTO orders(who) VALUES ('first')");
          await waited;
          throw new Error("declined");
        } catch (error) {
          if (name === "control") db.exec("ROLLBACK");
          log.prepare("INSERT INTO errors VALUES (?)").run(error.message);
          if (name !== "control") db.exec("ROLLBACK");
          throw error;
        }
      })());
      rival("INSERT INTO orders(who) VALUES ('rival')");
      goOn();
      console.error(await first);
      const later = await told(pagefold.retry(async () => db.exec("INSERT INTO orders(who) VALUES ('later')"), { timeout: 1500 })());
      console.log(JSON.stringify([later, rival("INSERT INTO orders(who) VALUES ('other')") ? "locked out" : "ok"]));
      process.exit();
    })();
'''


def outcome(name):
    (db := connect(name)).execute('CREATE TABLE orders(id INTEGER PRIMARY KEY, who)')
    answers = eval(must(with_node_package(PROGRAM, name, BIN + '/libpagefold')))
    return dict(zip(('later', 'other'), answers)), sorted(who for who, in db.execute('SELECT who FROM orders'))


RIGHT = dict.fromkeys(('later', 'other'), 'ok'), ['later', 'other', 'rival']
need((control := outcome('control')) == RIGHT, 'the control failed: %s' % (control,))
result = outcome('shop')
verdict(result != RIGHT, 'the answers were %s, and these are saved: %s' % result)
