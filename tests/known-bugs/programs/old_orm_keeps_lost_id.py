#!/usr/bin/python3
"""With Django before 3.2, `retry` takes no lost id back, so an object that was made outside the function is saved over the winner's row.

The installed Django stands in for an old one, by giving its version. No fault. The control gives its own.
"""
from lib import *

serve(None, '--turn-lease', '0')
PROGRAM = '''
    import subprocess, sys, django, pagefold
    from django.conf import settings
    name = sys.argv[1]
    settings.configure(DATABASES={'default': {'ENGINE': 'pagefold.django', 'NAME': name}})
    django.setup()
    from django.db import models, transaction
    if name == 'old':
        django.VERSION = (2, 2, 28, 'final', 0)

    class Order(models.Model):
        buyer = models.TextField()

        class Meta:
            app_label, db_table = 'shop', 'orders'

    rivals = ["INSERT INTO orders(buyer) VALUES ('rival')"]

    @pagefold.retry(timeout=60)
    @transaction.atomic
    def place(order):
        order.save()
        if rivals:
            subprocess.run(['sqlite3', ':memory:', f'.load {pagefold.EXTENSION}', f'.open {pagefold.uri(name)}', '.timeout 60000', rivals.pop()], check=True)

    place(Order(buyer='ann'))
'''


def buyers(name):
    (db := connect(name)).execute('CREATE TABLE orders(id INTEGER PRIMARY KEY, buyer)')
    must(with_python_package(PROGRAM, name))
    return [buyer for (buyer,) in db.execute('SELECT buyer FROM orders ORDER BY buyer')]


need(buyers('control') == ['ann', 'rival'], 'the control failed')
result = buyers('old')
verdict(result != ['ann', 'rival'], 'two orders were acknowledged, and these are saved: %s' % result)
