#!/usr/bin/python3
"""A Django loop over `iterator()` must finish if nobody else writes its rows, whether or not another table is written meanwhile.

Its own writes are no rival's: to a parent that two rows share, by `update()`, by a trigger, or in a block that is rolled back.
Nor is a field whose values have no `__eq__`.

Control: the loops fetch their rows first.
"""

from rig.applications import dj, shop
from rig.packages import must
from rig.script import verdict

shop()
told = must(
    dj("""
    from django.db import models
    class Tags:
        def __init__(self, text): self.text = text
    class TagsField(models.TextField):
        def from_db_value(self, value, *_): return Tags(value)
        def get_prep_value(self, value): return getattr(value, 'text', value)
    class Owner(models.Model):
        is_told = models.BooleanField(default=False)
        class Meta: app_label = 'shop'
    class Item(models.Model):
        state, owner = models.TextField(default=''), models.ForeignKey(Owner, models.CASCADE)
        class Meta: app_label = 'shop'
    class Post(models.Model):
        tags, n = TagsField(default='a'), models.IntegerField(default=0)
        class Meta: app_label = 'shop'
    with connection.schema_editor() as editor: [editor.create_model(it) for it in (Owner, Item, Post)]
    owner = Owner.objects.create()
    for _ in range(4): Item.objects.create(owner=owner), Post.objects.create()

    def shared_parent(it): it.owner.is_told = True; it.owner.save()
    def own_update(it): Item.objects.filter(pk=it.pk).update(state='running'); it.state = 'done'; it.save()
    def own_field(it): it.n += 1; it.save()
    def rolled_back(it):
        with django.db.transaction.atomic(): it.state = 'undone'; it.save(); django.db.transaction.set_rollback(True)
        it.state = 'failed'; it.save()
    def converted(it): it.n = '7'; it.tags.text += 'b'; it.save(); it.save()
    def by_expression(it): Item.objects.update(state=models.functions.Upper('state')); it.save()
    def triggered(it): it.state = 'new'; it.save(); it.save()
    connection.cursor().execute(
        "CREATE TRIGGER t AFTER UPDATE ON shop_item WHEN new.state = 'new' BEGIN UPDATE shop_item SET state = 'seen'; END")
    items = Item.objects.select_related('owner')
    ways = [(it, items) for it in (shared_parent, own_update, rolled_back)]
    ways += [(it, Post.objects) for it in (own_field, converted)]
    alone = [(by_expression, items), (triggered, items)]
    for save, rows, has_rival in [(*it, False) for it in ways + alone] + [(*it, True) for it in ways]:
        Owner.objects.update(is_told=False), Item.objects.update(state='idle')
        try:
            for it in list(rows.all()) if CONTROL else rows.all().iterator():
                if has_rival: rival('INSERT INTO log VALUES (1)')
                save(it)
        except django.db.OperationalError as error:
            print(save.__name__, has_rival, 'at row', it.pk, error)
""")
)
verdict(bool(told), told or "each loop finished")
