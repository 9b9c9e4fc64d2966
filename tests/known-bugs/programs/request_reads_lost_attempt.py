#!/usr/bin/python3
"""A Node request reads the rows of another's attempt that then loses and is repeated, and saves a payment for the wrong order.

Both are in `retry`, save in one transaction, and succeed. With one writer, as on a local file, the id that is read is the one that is saved.
"""
from lib import *

serve()
PROGRAM = '''
    const [how, role] = process.argv.slice(2);
    const pagefold = require("pagefold"), { DataSource } = require("typeorm");
    pagefold.load({ files: `${how}.db=${how}`, writers: how });
    const gate = () => { let open; return Object.assign(new Promise((it) => (open = it)), { open }); };
    (async () => {
      const source = await new DataSource({ type: "better-sqlite3", database: `${how}.db` }).initialize();
      const order = (who, meanwhile) => pagefold.retry(() => source.transaction(async (it) => {
        const [{ n }] = await it.query("SELECT n FROM stock");
        await it.query("INSERT INTO orders(who) VALUES (?)", [who]);
        await it.query("UPDATE stock SET n = ?", [n - 1]);
        await meanwhile?.();
      }))();
      if (role) return order("bob");
      for (const sql of ["stock AS SELECT 9 AS n", "orders(id INTEGER PRIMARY KEY, who)", "payments(who, order_id)"]) await source.query("CREATE TABLE " + sql);
      const inserted = gate();
      const bob = inserted.then(() => require("events").once(require("child_process").fork(__filename, [how, "other"]), "exit"));
      const slowWork = Promise.race([bob, require("timers/promises").setTimeout(3000)]);
      const ann = order("ann", () => (inserted.open(), slowWork));
      await inserted;
      await pagefold.retry(async () => {
        const [found] = await source.query("SELECT id FROM orders WHERE who = 'ann'");
        await ann;  // stands for a call to the bank
        if (found) await source.transaction((it) => it.query("INSERT INTO payments VALUES ('ann', ?)", [found.id]));
      }, { timeout: 20000 })();
      await Promise.all([ann, bob]);
      console.log(JSON.stringify(await source.query("SELECT p.who AS payer, o.who AS owner FROM payments p JOIN orders o ON o.id = order_id")));
    })();
'''
results = {how: eval(must(with_node_package(PROGRAM, how))) for how in ('one', 'many')}
wrong = {how: [it for it in rows if it['payer'] != it['owner']] for how, rows in results.items()}
need(not wrong['one'], 'the control failed: %s' % results)
verdict(wrong['many'], 'payments: %s' % results)
