#!/usr/bin/python3
"""A repeatable function that has saved something elsewhere, and reads on a second connection, saves over another's commit.

Only the lock guards what that connection reads, and after such an effect `_lock` (clients/python/pagefold/_attempt.py) and
`noteRead` (clients/node/attempt.js) don't ask for it. The manual says that a conflict is then a busy error, but the commit is
validated only by its own reads. In the control each function reads on its own connection.
"""

import os

from rig.applications import js, py, shop
from rig.connections import connect
from rig.packages import must
from rig.script import verdict

db = shop()
connect("other").execute("CREATE TABLE audit(line)")
os.environ["PAGEFOLD_WRITERS"] = "many"
DJANGO = """
    import django
    from django.conf import settings
    class Router:
        def db_for_read(self, model, **hints): return "default" if CONTROL else "replica"
        def db_for_write(self, model, **hints): return "default"
    aliases = {it: {"ENGINE": "pagefold.django", "NAME": "shop"} for it in ("default", "replica")}
    settings.configure(DATABASES=aliases, DATABASE_ROUTERS=[Router()]), django.setup()
    from django.db import models
    from pagefold.django import transaction
    class Stock(models.Model):
        n = models.IntegerField()
        class Meta: app_label, db_table = "shop", "stock"
    audit = pagefold.connect("other", isolation_level=None)
    def sell():
        audit.execute("INSERT INTO audit VALUES (1)")
        stock = Stock.objects.get()
        if not calls: rival("UPDATE stock SET n = n + 50")
        calls.append(1)
        stock.n -= 1
        stock.save()
    # The first round is busy, and the second shows it.
    for _ in range(2):
        calls = Stock.objects.update(n=100) * []
        try: told = transaction(sell, repeatable=True) or "saved"
        except Exception as error: told = "busy" if pagefold.is_busy(error) else repr(error)
        print(told, Stock.objects.get().n, end="; ")
"""
KNEX = """
    const [main, replica, audit] = [makeKnex(), makeKnex(), new Database("local.sqlite")];
    audit.exec("CREATE TABLE audit(line)");
    let calls = 0;
    pagefold.transaction(main, async (trx) => {
      const [{ n }] = await (CONTROL ? trx : replica)("stock");
      audit.exec("INSERT INTO audit VALUES (1)");
      if (calls++ === 0) rival("UPDATE stock SET n = n + 50");
      await trx("stock").update({ n: n - 1 });
    }, { repeatable: true }).then(() => "saved", (error) => error.code).then(console.log).finally(process.exit);
"""
found = "Django: " + must(py(DJANGO))
db.execute("UPDATE stock SET n = 100")
found += f" Knex: {must(js(KNEX))} {db.execute('SELECT n FROM stock').fetchall()[0][0]}"
verdict("saved 99" in found, f"100, + 50 by another, - 1: {found}")
