#!/usr/bin/python3
"""After `refresh_from_db` in a lost attempt, Django's repeat finds a value in an older object that it did not come with.

  constant  an F() that was made before the function and assigned inside it, so that a comparison raises TypeError
  stale     the number that the lost attempt has loaded, so that the last item counts as sold out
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
    class Product(models.Model):
        stock, name = models.IntegerField(), models.TextField(default='')
        class Meta: app_label = 'shop'
    class Till(models.Model):
        sales = models.IntegerField(default=0)
        class Meta: app_label = 'shop'
    with connection.schema_editor() as editor:
        editor.create_model(Product), editor.create_model(Till)
    product, rivals = Product.objects.create(stock=1), [1] * int(rivals)
    Till.objects.create()
    ONE_LESS = models.F('stock') - 1

    @pagefold.retry
    @transaction.atomic
    def sell(product):
        till = Till.objects.get()
        if rivals and rivals.pop():
            subprocess.run(['sqlite3', ':memory:', '.load ' + extension, '.open file:%s1?vfs=pagefold' % how, '.timeout 9000', 'UPDATE shop_till SET sales = sales + 1'], check=True)
        if product.stock < 1:
            raise ValueError('sold out')
        if how == 'constant':
            product.stock = ONE_LESS
            product.save()
        else:
            Product.objects.update(stock=ONE_LESS)
        product.refresh_from_db()
        till.sales += 1
        till.save()

    try:
        sell(product)
        print(Product.objects.get().stock)
    except Exception as error:
        print(repr(error))
'''
outcome = lambda rivals: {how: must(with_python_package(PROGRAM, how, rivals, BIN + '/libpagefold')) for how in ('constant', 'stale')}
RIGHT = {'constant': '0', 'stale': '0'}
need(outcome(0) == RIGHT, 'the control failed')
result = outcome(1)
verdict(result != RIGHT, 'a stock of 1 became %s, and not %s' % (result, RIGHT))
