#!/usr/bin/python3
"""Under Django's middleware, `for row in rows.iterator(): row.save()` is left half done once anyone commits anything, even to another table,
if the file has free pages or changes its length. The cursor's snapshot can then not move to the lock.

The controls are the same loop with no rival, with and without `atomic` round each `save`.
"""
from lib import *

serve()
out = must(with_python_package('''
    import logging, subprocess, django, pagefold
    from contextlib import nullcontext
    from django.conf import settings
    settings.configure(ROOT_URLCONF=__name__, ALLOWED_HOSTS=['*'], SECRET_KEY='x', MIDDLEWARE=['pagefold.django.middleware.RetryMiddleware'],
                       DATABASES={'default': {'ENGINE': 'pagefold.django', 'NAME': 'shop'}})
    django.setup(); logging.disable()
    from django.db import connection, models, transaction
    from django.http import HttpResponse
    from django.test import Client
    from django.urls import path

    class Invoice(models.Model):
        state = models.TextField()
        class Meta: app_label = 'shop'

    def view(request, how):
        for invoice in Invoice.objects.iterator(chunk_size=100):
            invoice.state = how
            with transaction.atomic() if how == 'atomic' else nullcontext(): invoice.save()
            if invoice.pk % 50 == 0 and how == 'plain':
                subprocess.run(['sqlite3', ':memory:', '.load ' + pagefold.EXTENSION, '.open file:shop?vfs=pagefold', '.timeout 3000', 'INSERT INTO other VALUES (1)'], check=True)
        return HttpResponse()

    urlpatterns = [path('<how>', view)]
    with connection.schema_editor() as editor: editor.create_model(Invoice)
    connection.cursor().execute('CREATE TABLE other(a)')
    for sql in 'CREATE TABLE freed AS SELECT zeroblob(50000)', 'DROP TABLE freed': connection.cursor().execute(sql)
    Invoice.objects.bulk_create(Invoice(pk=n + 1) for n in range(300))
    print([(Client(raise_request_exception=False).post('/' + how).status_code, Invoice.objects.filter(state=how).count()) for how in ('alone', 'atomic', 'plain')])
'''))
*controls, got = eval(out)
need(controls == [(200, 300)] * 2, 'a control failed: ' + out)
verdict(got != (200, 300), 'status %d, with %d of 300 invoices saved' % got)
