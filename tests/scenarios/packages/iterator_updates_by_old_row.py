#!/usr/bin/python3
"""In a loop over `iterator()`, `update()` and `bulk_update()` by an old row must not overwrite another's commit.
A loop that goes by the newest row, or whose rival changes something else, must finish.

Control: the rival changes another table.
"""

from rig.applications import dj, shop
from rig.packages import must
from rig.script import verdict

shop("INSERT INTO stock VALUES (2, 100), (3, 100), (4, 100), (5, 100), (6, 100)")
wrong = must(
    dj("""
    from django.db import models, transaction
    class Stock(models.Model):
        n = models.IntegerField()
        class Meta: app_label, db_table = 'shop', 'stock'
    rows, batch = Stock.objects, []

    def update(it): rows.filter(id=it.id).update(n=it.n + 1)
    def in_block(it):
        with transaction.atomic(): update(it)
    def twice(it): rows.filter(pk=it.pk).update(n=0); update(it)
    def bulk(it):
        it.n += 1
        batch.append(it)
        if it.id % 2 == 0: rows.bulk_update(batch, ['n']), batch.clear()
    def bulk_and_save(it): it.n += 1; rows.bulk_update([it], ['n']); it.save()
    def afresh(it): it.refresh_from_db(); update(it)
    def saved_afresh(it): it = rows.get(id=it.id); it.n += 1; it.save()
    def expression(it): rows.filter(id=it.id).update(n=models.F('n') + 1)
    def if_unchanged(it): rows.filter(id=it.id, n=it.n).update(n=it.n + 1)

    # What is left of the rival's row, and of the last.
    stopped = [150, 100]
    ways = {update: stopped, in_block: stopped, twice: stopped, bulk: stopped, bulk_and_save: stopped}
    ways |= {afresh: [151, 101], saved_afresh: [151, 101], expression: [151, 101], if_unchanged: [150, 101]}
    for write, due in ways.items():
        for change, expected in ('UPDATE stock SET n = 150 WHERE id = 4', due), ('INSERT INTO log VALUES (1)', [101, 101]):
            if CONTROL and expected is due: continue
            rows.update(n=100), batch.clear()
            try:
                for it in rows.order_by('id').iterator(chunk_size=2):
                    write(it)
                    if it.id == 2: rival(change)
            except Exception as error:
                if not pagefold.is_busy(error): raise
            left = [rows.get(id=it).n for it in (4, 6)]
            if left != expected: print(f'{write.__name__} has left {left} beside {change}')
""")
)
verdict(bool(wrong), wrong or "no commit was overwritten")
