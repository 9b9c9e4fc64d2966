#!/usr/bin/python3
"""A Knex function that writes to a local SQLite cache gets a busy error from a conflict, in place of beginning again under the
lock.

The control makes no such write. frameworks.md promises the restart before a write to another database. 5645dc8 repeats the
function (and so the local write). Cause (97c38c01): inKnex never sets isOnStack, so noteWrite only marks an effect, even before
the first await.
"""

from rig.applications import js, shop
from rig.packages import must
from rig.script import verdict

shop()
out = must(
    js("""
    const knex = makeKnex(), cache = new Database("local.sqlite"); let calls = 0;
    cache.exec("CREATE TABLE c(x)");
    pagefold.transaction(knex, async (trx) => {
      const isFirst = !calls++;
      if (!CONTROL) cache.exec("REPLACE INTO c(rowid, x) VALUES (1, 1)");
      const [{ n }] = await trx("stock"); await trx("stock").update({ n: n - 1 });
      if (isFirst) rival("UPDATE stock SET n = n + 50");
    }, { repeatable: true }).then(() => "returned", (error) => error.message).then(console.log).finally(() => knex.destroy());
""")
)
verdict(out != "returned", out)
