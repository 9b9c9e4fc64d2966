#!/usr/bin/python3
"""Inside Django's `iterator()`, `save()` must not overwrite another's commit: not in the last chunk of a prefetch or of
`aiterator()`, and not at a second save, even if the other has put the first value back.

Control: the rival changes another table.
"""

from rig.applications import dj, shop
from rig.packages import must
from rig.script import verdict

shop()
lost = must(
    dj("""
    from asgiref.sync import async_to_sync, sync_to_async
    from django.db import models
    class Owner(models.Model):
        class Meta: app_label = 'shop'
    class Item(models.Model):
        n, state = models.IntegerField(default=100), models.TextField(default='')
        owner = models.ForeignKey(Owner, models.CASCADE)
        class Meta: app_label = 'shop'
    with connection.schema_editor() as editor: editor.create_model(Owner), editor.create_model(Item)
    owner = Owner.objects.create()

    def meet(it, row, n=150):
        if it.id == 1: rival('INSERT INTO log VALUES (1)' if CONTROL else f'UPDATE shop_item SET n = {n} WHERE id = {row}')
    def prefetch(it): it.state = 'done'; it.save(); meet(it, 7)
    def twice(it): it.state = 'running'; it.save(); meet(it, 1); it.state = 'done'; it.save()
    def put_back(it): it.n += 1; it.save(); meet(it, 1, 100); it.save()
    def awaited(it): prefetch(it)
    async def save_all(rows):
        async for it in rows.aiterator(chunk_size=2): await sync_to_async(awaited)(it)
    ways = (prefetch, 7, 150, 100), (twice, 1, 150, 100), (put_back, 1, 100, 101), (awaited, 7, 150, 100)
    for save, row, rivals, undisturbed in ways:
        rows = (Item.objects.prefetch_related('owner') if save is prefetch else Item.objects).order_by('id')
        Item.objects.all().delete(), Item.objects.bulk_create(Item(id=it, owner=owner) for it in range(1, 8))
        try:
            if save is awaited: async_to_sync(save_all)(rows)
            else: [save(it) for it in rows.iterator(chunk_size=2)]
        except Exception as error:
            if not pagefold.is_busy(error): raise
        if (n := Item.objects.get(id=row).n) != (undisturbed if CONTROL else rivals): print(f'{save.__name__} has left {n}')
""")
)
verdict(bool(lost), lost or "no commit was overwritten")
