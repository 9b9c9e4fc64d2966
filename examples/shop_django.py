# pip install ./clients/python django && python examples/shop_django.py
import django
from django.conf import settings
from django.db import connection, models

from pagefold.django import concurrent

settings.configure(DATABASES={"default": {"ENGINE": "pagefold.django.sqlite3", "NAME": "shop"}})
django.setup()


class Visit(models.Model):
    client = models.TextField()

    class Meta:
        app_label = "shop"


# It runs beside other writers, and is called again if it loses a conflict. A view takes the same decorator.
@concurrent
def visit():
    Visit.objects.create(client="django")
    return Visit.objects.count()


# A real project would run `manage.py migrate`.
if Visit._meta.db_table not in connection.introspection.table_names():
    with connection.schema_editor() as editor:
        editor.create_model(Visit)
print(visit(), "visits")
