#!/usr/bin/python3
"""A Django loop over `values_list().iterator()` that calls `update()` with a value from its old row overwrites another's commit.

A local file keeps that other writer out. Cause: the query's rows are put aside at the first write, and only an object says which
of them a write depends on. See journal/stale-reads-are-errors.md.

Control: the loop is over objects.
"""

from rig.applications import dj, shop
from rig.connections import one
from rig.packages import must
from rig.script import verdict

db = shop("INSERT INTO stock VALUES (2, 100), (3, 100), (4, 100), (5, 100), (6, 100)")
must(
    dj("""
    from django.db import models
    class Stock(models.Model):
        n = models.IntegerField()
        class Meta: app_label, db_table = 'shop', 'stock'
    try:
        rows = Stock.objects.order_by('id')
        for it in (rows if CONTROL else rows.values_list(named=True)).iterator(chunk_size=2):
            Stock.objects.filter(id=it.id).update(n=it.n + 1)
            if it.id == 1: rival('UPDATE stock SET n = 150 WHERE id = 4')
    except Exception as error:
        assert pagefold.is_busy(error), error
""")
)
stock = one(db, "SELECT n FROM stock WHERE id = 4")
verdict(stock < 150, f"another writer set the stock to 150, and the loop has left {stock}")
