#!/usr/bin/python3
"""An error handler's `if (db.inTransaction) ROLLBACK` does not run, since `retry` has ended the failed transaction. So the request stays cut off for ever.

A timer that it happened to start, such as a batch logger's, never saves again. The control's ROLLBACK has no guard.
"""
from lib import *

serve()
PROGRAM = '''
    const [name, extension] = process.argv.slice(2), pagefold = require("pagefold"), Database = require("better-sqlite3");
    const outside = require("async_hooks").AsyncResource.bind((work) => work()), { setTimeout: sleep } = require("timers/promises");
    const rival = (sql) => outside(() =>
      require("child_process").execFileSync("sqlite3", [":memory:", `.load ${extension}`, `.open file:${name}?vfs=pagefold`, ".timeout 60000", sql]));
    pagefold.load({ files: `${name}.db=${name}`, writers: "many" });
    const db = new Database(`${name}.db`), waiting = [];
    let timer, errors = 0;
    const flush = () => { try { for (; waiting.length; waiting.shift()) db.prepare("INSERT INTO visits VALUES (?)").run(waiting[0]); } catch { errors++; } };
    const count = (n) => (waiting.push(n), (timer ??= setInterval(flush, 500)));
    const book = pagefold.retry(async (n) => {
      db.exec("BEGIN");
      db.prepare("INSERT INTO orders VALUES (?)").run(n);
      if (!n) rival("INSERT INTO orders VALUES ('rival')"), outside(() => setTimeout(() => db.prepare("INSERT INTO log VALUES (1)").run()));
      await sleep(20);
      count(n);
      db.prepare("INSERT INTO log VALUES (0)").run();
      db.exec("COMMIT");
    });
    (async () => {
      for (let n = 0; n < 5; n++) await book(n).catch(() => (name === "control" || db.inTransaction) && db.exec("ROLLBACK"));
      await sleep(3000);
      console.log(errors), process.exit();
    })();
'''


def outcome(name):
    (db := connect(name)).executescript('CREATE TABLE orders(n); CREATE TABLE log(n); CREATE TABLE visits(n)')
    errors = int(must(with_node_package(PROGRAM, name, BIN + '/libpagefold')))
    return db.execute('SELECT count(*) FROM visits').fetchone()[0], errors


need(outcome('control')[0] == 5, 'the control failed')
result = outcome('shop')
verdict(result[0] < 5, '%d of 5 visits are saved, and the timer had %d errors' % result)
