#!/usr/bin/python3
"""A repeatable `@concurrent` view's `request.user` is not read again for a repeat, so a change to it is saved twice.

Cause: `_users.refresh` keeps whatever has been set on the user unless its row has changed, even if a lost call has set it.
The control has no rival.
"""

from rig.applications import dj, shop
from rig.packages import must
from rig.script import CONTROL, need, verdict

shop()
calls, saved = must(
    dj("""
    from django.http import HttpResponse
    from django.test import Client
    from django.urls import path
    import inspect
    options = {'repeatable': True} if 'repeatable' in inspect.signature(concurrent).parameters else {}
    @concurrent(**options)
    def buy(request):
        user = request.user
        user.last_name += '*'
        User.objects.filter(pk=user.pk).update(last_name=user.last_name)
        calls.append(1) if CONTROL else sell('x')
        return HttpResponse()
    urlpatterns = [path('', buy)]
    client = Client(); client.force_login(User.objects.create(username='ann'))
    assert client.post('/').status_code == 200
    print(len(calls), User.objects.get().last_name)
""")
).split()
need(CONTROL or int(calls) > 1, "the view was not repeated")
verdict(saved != "*", f"one request, in {calls} calls, has saved {saved!r}")
