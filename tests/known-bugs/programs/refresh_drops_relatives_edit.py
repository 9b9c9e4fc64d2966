#!/usr/bin/python3
"""An edit to a related object, made before a function under `retry`, is dropped if the lost attempt has called `refresh_from_db`.

The control has no rival. Cause: `_forget_loaded` does not put back the relatives that the refresh has removed.
"""
from lib import *

serve()
os.mkdir(TMP + '/shop')
PROGRAM = '''
    import subprocess, sys, django, pagefold
    from django.conf import settings
    from django.db import connection, models, transaction
    how, rivals, extension = sys.argv[1:]
    name, rivals = how + rivals, [1] * int(rivals)
    settings.configure(INSTALLED_APPS=['shop'], DATABASES={'default': {'ENGINE': 'pagefold.django', 'NAME': name}})
    django.setup()
    class Model(models.Model):
        class Meta: app_label, abstract = 'shop', True
    class Till(Model):
        sales = models.IntegerField(default=0)
    class Customer(Model):
        text = models.TextField(default='old')
    class Profile(Model):
        customer, text = models.OneToOneField(Customer, models.CASCADE), models.TextField(default='old')
    class Order(Model):
        customer, text = models.ForeignKey(Customer, models.CASCADE), models.TextField(default='old')
    with connection.schema_editor() as editor:
        for model in Model.__subclasses__():
            editor.create_model(model)
    Till.objects.create()
    Order.objects.create(customer=Profile.objects.create(customer=Customer.objects.create()).customer)
    owner = Order.objects.get() if how == 'parent' else Customer.objects.prefetch_related('order_set').get()
    relative = {'parent': lambda: owner.customer, 'profile': lambda: owner.profile, 'prefetched': lambda: owner.order_set.all()[0]}[how]
    relative().text = 'new'

    @pagefold.retry
    @transaction.atomic
    def work():
        till = Till.objects.get()
        if rivals and rivals.pop():
            subprocess.run(['sqlite3', ':memory:', '.load ' + extension, '.open file:%s?vfs=pagefold' % name, '.timeout 9000', 'UPDATE shop_till SET sales = sales + 1'], check=True)
        relative().save()
        owner.refresh_from_db()
        till.sales += 1
        till.save()

    work()
    print(type(relative()).objects.get().text)
'''
RIGHT = {'parent': 'new', 'profile': 'new', 'prefetched': 'new'}
outcome = lambda rivals: {how: must(with_python_package(PROGRAM, how, rivals, BIN + '/libpagefold')) for how in RIGHT}
need(outcome(0) == RIGHT, 'the control failed')
result = outcome(1)
verdict(result != RIGHT, 'saved with no error: %s, and not %s' % (result, RIGHT))
