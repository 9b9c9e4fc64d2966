#!/usr/bin/python3
"""A mere read outside `retry` rolls back a Node request's transaction that would have committed. If that then calls `fetch`, it fails.

Another process has committed to another table, which is no conflict. The control has no reader.
"""
from lib import *

serve()
connect('shop').executescript('CREATE TABLE orders(n); CREATE TABLE log(n); CREATE TABLE products(n)')
PROGRAM = '''
    const pagefold = require("pagefold"), { DataSource } = require("typeorm");
    pagefold.load({ files: "shop.db=shop", writers: "many" });
    (async () => {
      const service = require("http").createServer((_, response) => response.end("ok")).listen(0, "127.0.0.1");
      const source = await new DataSource({ type: "better-sqlite3", database: "shop.db" }).initialize();
      let hasWritten, hasRead;
      const written = new Promise((it) => (hasWritten = it)), read = new Promise((it) => (hasRead = it));
      const order = pagefold.retry(async () => {
        await source.transaction(async (it) => {
          await it.query("INSERT INTO orders VALUES (1)"), hasWritten(), await read;
          await (await fetch(`http://127.0.0.1:${service.address().port}`)).text();
        });
      })().then(() => "ok", (error) => error.message);
      await written;
      require("child_process").execFileSync("sqlite3", [":memory:", `.load ${process.argv[3]}`, ".open file:shop?vfs=pagefold", "INSERT INTO log VALUES (1)"]);
      if (process.argv[2] === "reader") await source.query("SELECT * FROM products");
      hasRead();
      console.log(await order);
      process.exit();
    })();
'''
outcome = lambda how: must(with_node_package(PROGRAM, how, BIN + '/libpagefold'))
need(outcome('control') == 'ok', 'the control failed')
told = outcome('reader')
verdict(told != 'ok', 'the order beside a reader: ' + told)
