#!/usr/bin/python3
"""A Node transaction in `retry` that runs two statements with one `exec` is not repeated after a conflict, though nothing was saved.

No fault. The control runs them one by one.
"""
from lib import *

serve()
PROGRAM = '''
    const [name, extension] = process.argv.slice(2), pagefold = require("pagefold"), Database = require("better-sqlite3");
    const rival = require("async_hooks").AsyncResource.bind((sql) =>
      require("child_process").spawnSync("sqlite3", [":memory:", `.load ${extension}`, `.open file:${name}?vfs=pagefold`, ".timeout 4000", sql]));
    pagefold.load({ files: `${name}.db=${name}`, writers: "many" });
    const db = new Database(`${name}.db`, { timeout: 60000 });
    let attempts = 0;
    const book = db.transaction(() => {
      const n = db.prepare("SELECT n FROM seats").pluck().get(), steps = [`UPDATE seats SET n = ${n - 1}`, `INSERT INTO orders VALUES (${n})`];
      for (const sql of name === "control" ? steps : [steps.join(";")]) db.exec(sql);
      if (!attempts++) rival("UPDATE seats SET n = n - 1");
    });
    pagefold.retry(book, { timeout: 60000 })().then(() => "saved", (error) => error.code).then(console.log);
'''


def outcome(name):
    connect(name).executescript('CREATE TABLE orders(seat); CREATE TABLE seats AS SELECT 9 AS n')
    return must(with_node_package(PROGRAM, name, BIN + '/libpagefold'))


need(outcome('control') == 'saved', 'the control failed')
answer = outcome('shop')
verdict(answer != 'saved', 'the request ended with ' + answer)
