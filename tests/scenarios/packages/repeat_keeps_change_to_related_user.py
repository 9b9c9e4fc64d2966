#!/usr/bin/python3
"""A repeatable view's change to another user, whom a decorator has loaded by way of `request.user`, is saved twice.

Cause: `_users.keep` puts back only the request's own user. `refresh` keeps what a lost call has set on any other, since that
has `_LOADED` too. The control has no rival.
"""

from rig.applications import dj, shop
from rig.packages import must
from rig.script import CONTROL, need, verdict

shop("CREATE TABLE shop_profile(id INTEGER PRIMARY KEY, user_id, sponsor_id)")
calls, saved = must(
    dj("""
    from django.contrib.auth.decorators import user_passes_test
    from django.db import models
    from django.http import HttpResponse
    from django.test import Client
    from django.urls import path
    import inspect
    class Profile(models.Model):
        user = models.OneToOneField(User, models.CASCADE)
        sponsor = models.ForeignKey(User, models.CASCADE, related_name='+')
        class Meta: app_label = 'shop'
    @user_passes_test(lambda user: user.profile.sponsor.is_active)
    @concurrent(**({'repeatable': True} if 'repeatable' in inspect.signature(concurrent).parameters else {}))
    def buy(request):
        sponsor = request.user.profile.sponsor
        sponsor.last_name += '*'
        User.objects.filter(pk=sponsor.pk).update(last_name=sponsor.last_name)
        calls.append(1) if CONTROL else sell('x')
        return HttpResponse()
    urlpatterns = [path('', buy)]
    ann, bob = User.objects.create(username='ann'), User.objects.create(username='bob')
    Profile.objects.create(user=ann, sponsor=bob)
    client = Client(); client.force_login(ann)
    assert client.post('/').status_code == 200
    print(len(calls), User.objects.get(username='bob').last_name)
""")
).split()
need(CONTROL or int(calls) > 1, "the view was not repeated")
verdict(saved != "*", f"one request, in {calls} calls, has saved {saved!r}")
