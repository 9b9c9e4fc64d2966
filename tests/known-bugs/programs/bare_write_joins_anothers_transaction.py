#!/usr/bin/python3
"""A Node request's write with no transaction of its own joins another's, if any code outside `retry` has saved since the request began.

It is acknowledged, and then rolled back with the other. The control has no such write.
"""
from lib import *

serve()
PROGRAM = '''
    const [how] = process.argv.slice(2), { setTimeout: sleep } = require("timers/promises");
    const pagefold = require("pagefold"), { DataSource } = require("typeorm");
    pagefold.load({ files: `${how}.db=${how}`, writers: "many" });
    (async () => {
      const source = await new DataSource({ type: "better-sqlite3", database: `${how}.db` }).initialize();
      await source.query("CREATE TABLE orders(n)"), await source.query("CREATE TABLE log(n)");
      let hasBegun;
      const begun = new Promise((it) => (hasBegun = it));
      const second = pagefold.retry(async () => (await begun, source.query("INSERT INTO orders VALUES (2)")))();
      if (how === "stray") await source.query("INSERT INTO log VALUES (1)");
      const first = pagefold.retry(() => source.transaction(async (it) => {
        await it.query("SELECT * FROM orders"), hasBegun(), await sleep(500);
        throw new Error("the card was declined");
      }))();
      const acknowledged = (await Promise.allSettled([first, second])).filter((it) => it.status === "fulfilled").length;
      console.log(JSON.stringify([acknowledged, (await source.query("SELECT * FROM orders")).length]));
    })();
'''
results = {how: eval(must(with_node_package(PROGRAM, how))) for how in ('control', 'stray')}
need(results['control'] == [1, 1], 'the control failed: %s' % results)
verdict(results['stray'][0] != results['stray'][1], 'acknowledged, and saved: %s' % results['stray'])
