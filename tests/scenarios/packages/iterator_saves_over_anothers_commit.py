#!/usr/bin/python3
"""A Django loop that saves inside `iterator()` saved its old rows over another's commit.

A local file keeps that other writer out. The loop must be busy at that row, unless it leaves the other's change alone.

Control: the rival changes another table.
"""

from rig.applications import dj, shop
from rig.packages import must
from rig.script import CONTROL, verdict

shop()
outcomes = must(
    dj("""
    from django.db import models, transaction as django
    class Owner(models.Model):
        n = models.IntegerField(default=100)
        class Meta: app_label = 'shop'
    class Item(models.Model):
        n, notes = models.IntegerField(default=100), models.JSONField(default=dict)
        price, day = models.DecimalField(max_digits=5, decimal_places=2, default='1.10'), models.DateTimeField(auto_now=True)
        owner = models.OneToOneField(Owner, models.CASCADE)
        class Meta: app_label = 'shop'
    with connection.schema_editor() as editor: editor.create_model(Owner), editor.create_model(Item)

    def plain(it): it.n += 1; it.notes['seen'] = 1; it.save()
    def by_expression(it): it.n = models.F('n') + 1; it.save(update_fields=['n'])
    def refreshed(it): it.refresh_from_db(); plain(it)
    def other_column(it): it.notes['seen'] = 1; it.save(update_fields=['notes'])
    def related(it): it.owner.n += 1; it.owner.save()
    def twice(it): plain(it), plain(it)
    CHANGE = 'UPDATE shop_item SET n = 150 WHERE id = 4; UPDATE shop_owner SET n = 150 WHERE id = 4'
    ways = plain, django.atomic(plain), by_expression, refreshed, other_column, related, twice
    for save, change in [(it, CHANGE) for it in ways] + [(plain, 'DELETE FROM shop_item WHERE id = 4')]:
        Item.objects.all().delete(), Owner.objects.all().delete()
        for id in range(1, 7): Item.objects.create(id=id, owner=Owner.objects.create(id=id))
        told = 'done'
        try:
            for item in Item.objects.select_related('owner').order_by('id').iterator(chunk_size=2):
                save(item)
                if item.id == 1: rival('INSERT INTO log VALUES (1)' if CONTROL else change)
        except Exception as error:
            told = 'busy' if pagefold.is_busy(error) and item.id == 4 else repr(error)
        print(told, *(Owner if save is related else Item).objects.filter(id=4).values_list('n', flat=True))
""")
).splitlines()
right = ["busy 150", "busy 150", "done 151", "done 151", "done 150", "busy 150", "busy 150", "busy"]
undisturbed = [f"done {n}" for n in (101, 101, 101, 101, 100, 101, 102, 101)]
verdict(outcomes != (undisturbed if CONTROL else right), f"the loops ended so: {outcomes}")
