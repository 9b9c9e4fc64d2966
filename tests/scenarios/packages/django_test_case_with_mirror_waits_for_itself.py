#!/usr/bin/python3
"""With the middleware listed, a Django `TestCase` that writes `default` and reads its `MIRROR` waits for itself, and fails.

The case opens a block on each alias, and each block takes the lock of the one database. The mirror's first query is busy: for
some reason `make_way` (clients/python/pagefold/_locking.py) does not free it. The control leaves the middleware out.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    import django, io, unittest
    from django.conf import settings
    one = {"ENGINE": "pagefold.django", "NAME": "shop", "OPTIONS": {"timeout": 1}}
    settings.configure(DATABASES={"default": one, "replica": {**one, "TEST": {"MIRROR": "default"}}},
        INSTALLED_APPS=["django.contrib.auth", "django.contrib.contenttypes"],
        MIDDLEWARE=[] if CONTROL else ["pagefold.django.middleware.RetryMiddleware"]), django.setup()
    from django.contrib.auth.models import Group
    from django.test import TestCase, runner
    class Case(TestCase):
        databases = "__all__"
        def test_it(self):
            Group.objects.create(name="a"), Group.objects.using("replica").count()
            self.assertEqual(Group.objects.count(), 1)
    runner.DiscoverRunner(verbosity=0, interactive=False).setup_databases()
    result = unittest.TextTestRunner(stream=io.StringIO()).run(unittest.defaultTestLoader.loadTestsFromTestCase(Case))
    print([it[1].splitlines()[-1] for it in result.errors + result.failures])
"""
errors = must(py(PROGRAM))
verdict(errors != "[]", errors)
