#!/usr/bin/python3
"""Random overlapping TypeORM transactions, nested and failing. A row must be saved exactly if its write and every
transaction round it were confirmed. In the control nothing fails. With LOCAL=1 it runs on a local file.
"""

import json

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    const { DataSource, EntitySchema } = require("typeorm");
    const Line = new EntitySchema({ name: "line", columns: { id: { type: Number, primary: true } } });
    const database = process.env.LOCAL ? "local.sqlite" : "shop.db";
    const made = new DataSource({ type: "better-sqlite3", database, entities: [Line], synchronize: true });
    let seed = 1, id = 0;
    const draw = (n) => (seed = (seed * 48271) % 2147483647) % n;
    made.initialize().then(async (source) => {
      pagefold.lockTransactions();
      const counts = { rounds: 0, saved: 0, lost: 0, leaked: 0 };
      for (; counts.rounds < 400; counts.rounds++) {
        const writes = [], all = [], keep = (promise) => (all.push(promise.catch(() => {})), promise);
        const item = async (manager, round) => {
          for (let steps = 1 + draw(3); steps > 0; steps--) {
            const kind = draw(10);
            if (kind < 5) {
              const write = { id: ++id, round };
              writes.push(write);
              await keep(manager[kind < 3 ? "save" : "insert"](Line, { id: write.id }).then(() => (write.ok = true)));
            } else if (kind < 6) await manager.find(Line, { take: 1 });
            else if (kind < 7) await sleep(draw(3));
            else if (kind < 8 && round.length > 0 && !CONTROL) throw new Error("sold out");
            else if (round.length < 3) await transact(manager, round).catch((error) => draw(2) || Promise.reject(error));
          }
        };
        const transact = (manager, round) => {
          const own = {}, items = (its) => Array.from({ length: 1 + draw(3) }, () => keep(item(its, [...round, own])));
          return keep(manager.transaction((its) => Promise.all(items(its))).then(() => (own.ok = true)));
        };
        transact(source.manager, []), transact(source.manager, []), keep(item(source.manager, []));
        while (all.length > 0) await all.shift();
        const saved = new Set((await source.manager.find(Line)).map((it) => it.id));
        for (const it of writes) {
          const isDue = Boolean(it.ok) && it.round.every((level) => level.ok);
          if (isDue !== saved.has(it.id)) counts[isDue ? "lost" : "leaked"]++;
        }
        counts.saved += saved.size;
        await source.query("DELETE FROM line").catch(() => {});
      }
      console.log(JSON.stringify(counts)), process.exit();
    });
"""
counts = json.loads(must(js(PROGRAM)))
verdict(counts["lost"] or counts["leaked"], str(counts))
