#!/usr/bin/python3
"""In a Django loop over `iterator()`, an old value overwrites another's commit if it is saved through an object that was loaded
since, or by an upsert that does not give the row's key.

Cause: such an object is taken for fresh, and nothing says which row such an upsert will meet.

Control: the loop saves its own object.
"""

from rig.applications import dj, shop
from rig.packages import must
from rig.script import verdict

shop("""
    ALTER TABLE stock ADD code; CREATE UNIQUE INDEX codes ON stock(code);
    INSERT INTO stock(id) VALUES (2), (3), (4); UPDATE stock SET code = id
""")
lost = must(
    dj("""
    from django.db import models
    class Stock(models.Model):
        n, code = models.IntegerField(), models.IntegerField(unique=True)
        class Meta: app_label, db_table = 'shop', 'stock'
    rows = Stock.objects
    def loaded(it): other = rows.get(id=it.id); other.n = it.n; other.save()
    def upsert(it):
        rows.bulk_create([Stock(n=it.n, code=it.code)], update_conflicts=True, update_fields=['n'], unique_fields=['code'])
    for write in loaded, upsert:
        rows.update(n=100)
        try:
            for it in rows.order_by('id').iterator(chunk_size=2):
                it.n += 1
                it.save() if CONTROL else write(it)
                if it.id == 2: rival('UPDATE stock SET n = 150 WHERE id = 4')
        except Exception as error:
            if not pagefold.is_busy(error): raise
        if rows.get(id=4).n < 150: print(f'{write.__name__} has written 101 over 150')
""")
)
verdict(bool(lost), lost or "no commit was overwritten")
