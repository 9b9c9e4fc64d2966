#!/usr/bin/python3
"""A Django site is warned until it has chosen its ids, and `migrate` applies the choice. Its ENGINE shows that it is on SQLite,
and no listener slows the loading of its models."""

from rig.applications import py, serve
from rig.packages import must
from rig.script import verdict

serve()
PROGRAM = """
    import django
    from django.conf import settings
    settings.configure(
        DATABASES={'default': {'ENGINE': 'pagefold.django.sqlite3', 'NAME': 'shop'}},
        INSTALLED_APPS=['django.contrib.contenttypes', 'django.contrib.auth'],
    )
    django.setup()
    from django.contrib.auth.models import Group, User
    from django.core import checks, management
    from django.db import connection
    from django.db.models.signals import post_init
    def choose(**options):
        connection.close()
        connection.settings_dict['OPTIONS'] = options
        print(*[it.id for it in checks.run_checks()] or ['quiet'])
    def migrate():
        management.call_command('migrate', verbosity=0)
        print(connection.cursor().execute('PRAGMA pagefold_ids').fetchone()[0])
    choose(), migrate()
    choose(ids='loose', exact_ids=['auth.Nobody'])
    choose(ids='ordered', exact_ids=['auth.User'])
    choose(ids='loose', exact_ids=['auth.User', 'auth.Group']), migrate()
    choose(ids='exact'), migrate()
    print(post_init.has_listeners(User), post_init.has_listeners(Group))
"""
expected = ["pagefold.W001", "exact", "pagefold.E001", "pagefold.E001", "quiet"]
expected += ["loose --exact auth_group,auth_user", "quiet", "exact"]
told = must(py(PROGRAM)).splitlines()
verdict(told != [*expected, "True False"], f"the site was told: {told}")
