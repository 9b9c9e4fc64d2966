#!/usr/bin/python3
"""In a Django loop over `iterator()`, a write by the loop's old object must not overwrite another's commit, whatever has
loaded that row meanwhile, and through whichever model it is written. A loop whose rival changes another table must finish.

Control: the loop calls `save()`.
"""

from rig.applications import dj, shop
from rig.packages import must
from rig.script import verdict

shop("""
    CREATE TABLE item(id INTEGER PRIMARY KEY, n, name); CREATE TABLE book(item_ptr_id INTEGER PRIMARY KEY);
    CREATE TABLE line(id INTEGER PRIMARY KEY, item_id); INSERT INTO item(name) VALUES (1), (2), (3), (4), (5), (6);
    INSERT INTO book SELECT id FROM item; INSERT INTO line SELECT id, id FROM item
""")
lost = must(
    dj("""
    import copy
    from django.db import models
    class Item(models.Model):
        n, name = models.IntegerField(), models.TextField()
        class Meta: app_label, db_table = 'shop', 'item'
        # Django's own way needs an installed application.
        def __reduce__(self): return type(self), (), self.__getstate__()
    class Book(Item):
        class Meta: app_label, db_table = 'shop', 'book'
    class Line(models.Model):
        item = models.ForeignKey(Item, models.DO_NOTHING)
        class Meta: app_label, db_table = 'shop', 'line'
    items = Item.objects
    def inside_another(it, write):
        for _ in items.filter(pk=it.pk).iterator(): write()
    def after_save(it, write):
        other = items.get(pk=it.pk)
        if other.n == 100: other.n = 0
        other.save(), write()
    def after_bulk(it, write):
        other = items.get(pk=it.pk)
        if other.n == 100: other.n = 0
        items.bulk_update([other], ['n']), write()
    def after_inner_save(it, write):
        for other in items.filter(pk=it.pk).iterator():
            if other.n == 100: other.n = 0
            other.save()
        write()
    def upsert(it, _): items.bulk_create([it], update_conflicts=True, update_fields=['n'], unique_fields=['id'])
    ways = {
        'a copy': (items, items, lambda it, _: copy.copy(it).save()),
        'an upsert': (items, items, upsert),
        'a second object in bulk': (items, items, after_bulk),
        'a second loop that saves': (items, items, after_inner_save),
        'a made object': (items, items, lambda it, _: Item(pk=it.pk, n=it.n).save(update_fields=['n'])),
        'a made object in bulk': (items, items, lambda it, _: items.bulk_update([Item(pk=it.pk, n=it.n)], ['n'])),
        'update_or_create': (items, items, lambda it, _: items.update_or_create(pk=it.pk, defaults={'n': it.n})),
        'a deferred field': (items.only('n'), items, lambda it, write: (it.name, write())),
        'a refresh of another field': (items, items, lambda it, write: (it.refresh_from_db(fields=['name']), write())),
        'a foreign key': (items, items, lambda it, write: (Line.objects.get(item=it).item.name, write())),
        'a second object': (items, items, lambda it, write: (items.get(pk=it.pk), write())),
        'a saved second object': (items, items, after_save),
        'a second loop': (items, items, inside_another),
        'a child': (Book.objects, items, lambda it, write: write()),
        'a parent': (items, Book.objects, lambda it, write: write()),
    }
    for way, (rows, table, step) in ways.items():
        for change, due in ('UPDATE item SET n = 150 WHERE id = 4', [150, 100]), ('INSERT INTO log VALUES (1)', [101, 101]):
            items.update(n=100)
            try:
                for it in rows.order_by('id').iterator(chunk_size=2):
                    it.n += 1
                    step(it, it.save if CONTROL else lambda: table.filter(pk=it.pk).update(n=it.n))
                    if it.pk == 2: rival(change)
            except Exception as error:
                if not pagefold.is_busy(error): raise
            left = [items.get(id=it).n for it in (4, 6)]
            if left != due: print(f'{way} has left {left} beside {change}')
""")
)
verdict(bool(lost), lost or "no commit was overwritten")
