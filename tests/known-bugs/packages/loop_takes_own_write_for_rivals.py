#!/usr/bin/python3
"""In a Django loop over `iterator()`, `save()` is busy for a change that the loop has made itself by an expression, a trigger or
SQL, once anyone else has committed to any table.

Cause: the loop knows the values only of its saves, and of an `update()` of one key. It takes any other change for that writer's.

Control: nobody else writes.
"""

from rig.applications import dj, shop
from rig.packages import must
from rig.script import verdict

shop("INSERT INTO stock VALUES (2, 100)")
told = must(
    dj("""
    from django.db import models
    class Stock(models.Model):
        n = models.IntegerField()
        class Meta: app_label, db_table = 'shop', 'stock'
    try:
        for it in Stock.objects.iterator():
            if not CONTROL: rival('INSERT INTO log VALUES (1)')
            Stock.objects.filter(id=it.id).update(n=models.F('n') + 1)
            it.save()
    except Exception as error:
        assert pagefold.is_busy(error), error
        print(error)
""")
)
verdict(bool(told), told or "the loop finished")
