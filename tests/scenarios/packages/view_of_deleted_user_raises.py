#!/usr/bin/python3
"""A double click on "delete my account" is a server error: `@concurrent` raises `User.DoesNotExist` before the view has run.

Under `ATOMIC_REQUESTS` both requests succeed. Cause: `_users.refresh` uses `get()`, and only a relation's absence is caught.
The control has `atomic` in place of `concurrent`.
"""

from rig.applications import dj, shop
from rig.packages import must
from rig.script import verdict

shop()
outcome = must(
    dj("""
    from django.contrib.auth.decorators import user_passes_test
    from django.db.transaction import atomic
    from django.http import HttpResponse
    from django.test import Client
    from django.urls import path
    @user_passes_test(lambda user: user.is_active and not rival('DELETE FROM auth_user'))
    @(atomic if CONTROL else concurrent)
    def leave(request):
        User.objects.filter(pk=request.user.pk).delete()
        return HttpResponse()
    urlpatterns = [path('', leave)]
    client = Client(); client.force_login(User.objects.create(username='ann'))
    try: print(client.post('/').status_code)
    except User.DoesNotExist as error: print(repr(error))
""")
)
verdict("DoesNotExist" in outcome, f"the second request ended with {outcome}")
