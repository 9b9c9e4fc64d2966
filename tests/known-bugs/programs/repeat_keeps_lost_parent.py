#!/usr/bin/python3
"""Django's repeat meets a parent that the lost attempt had made or saved, in an object that is older than the function.

  replaced   a parent that the attempt made and assigned makes the repeat's first `save()` raise ValueError
  counted    the repeat reads that parent in place of the old one, and counts twice
Cause, from reading: `_restore` in clients/python/pagefold/django/_objects.py keeps the link as assigned.
The control has no rival.
"""
from lib import *

serve()
PROGRAM = '''
    import subprocess, sys, django, pagefold
    from django.conf import settings
    from django.db import connection, models, transaction
    how, rivals, extension = sys.argv[1:]
    settings.configure(DATABASES={'default': {'ENGINE': 'pagefold.django', 'NAME': how + rivals}})
    django.setup()
    class Place(models.Model):
        number = models.IntegerField(default=0)
        class Meta: app_label = 'shop'
    class Guest(models.Model):
        place = models.ForeignKey(Place, models.CASCADE)
        class Meta: app_label = 'shop'
    class Till(models.Model):
        sales = models.IntegerField(default=0)
        class Meta: app_label = 'shop'
    with connection.schema_editor() as editor:
        for model in Place, Guest, Till:
            editor.create_model(model)
    Till.objects.create()
    guest, rivals = Guest.objects.create(place=Place.objects.create(number=5)), [1] * int(rivals)

    @pagefold.retry
    @transaction.atomic
    def visit():
        till = Till.objects.get()
        if rivals and rivals.pop():
            subprocess.run(['sqlite3', ':memory:', '.load ' + extension, '.open file:%s1?vfs=pagefold' % how, '.timeout 9000', 'UPDATE shop_till SET sales = sales + 1'], check=True)
        if how == 'replaced':
            guest.save()
        guest.place = Place.objects.create(number=guest.place.number + 1)
        guest.save()
        guest.refresh_from_db()
        till.sales += 1
        till.save()

    try:
        visit()
        print(sorted(Place.objects.values_list('number', flat=True)))
    except Exception as error:
        print(type(error).__name__)
'''
RIGHT = {'replaced': '[5, 6]', 'counted': '[5, 6]'}
outcome = lambda rivals: {how: must(with_python_package(PROGRAM, how, rivals, BIN + '/libpagefold')) for how in RIGHT}
need(outcome(0) == RIGHT, 'the control failed')
result = outcome(1)
verdict(result != RIGHT, 'the places are %s' % result)
