#!/usr/bin/python3
"""Under `@login_required`, a `@concurrent` view still has the request.user from before the transaction, and loses
an update.

The control has no such decorator. Under `@atomic` in the same place Django does likewise, but not under ATOMIC_REQUESTS, which
frameworks.md says that `@concurrent` replaces. 5645dc8 has it too. Cause: _as_view refreshes the user only if nobody had read
it.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

shop()
out = must(
    py("""
    import django
    from django.conf import settings
    settings.configure(SECRET_KEY='x', ALLOWED_HOSTS=['*'], ROOT_URLCONF='__main__',
        DATABASES={'default': {'ENGINE': 'pagefold.django', 'NAME': 'shop', 'ATOMIC_REQUESTS': True}},
        INSTALLED_APPS=['django.contrib.' + it for it in ('auth', 'contenttypes', 'sessions')],
        MIDDLEWARE=['django.contrib.sessions.middleware.SessionMiddleware',
            'django.contrib.auth.middleware.AuthenticationMiddleware']); django.setup()
    from django.core.management import call_command
    from django.contrib.auth.decorators import login_required
    from django.contrib.auth.models import User
    from django.http import HttpResponse
    from django.test import Client
    from django.urls import path
    from pagefold.django import concurrent
    @concurrent
    def view(request):
        User.objects.filter(pk=User.objects.get().pk).update(first_name=request.user.first_name + 'V')
        return HttpResponse()
    def overtaken(request):
        rival("UPDATE auth_user SET first_name = first_name || 'R'")
        return view(request)
    overtaken._non_atomic_requests = view._non_atomic_requests
    urlpatterns = [path('', overtaken if CONTROL else login_required(overtaken))]
    call_command('migrate', verbosity=0)
    client = Client(); client.force_login(User.objects.create(username='ann')); client.post('/')
    print(User.objects.get().first_name)
""")
)
verdict(out != "RV", f"the rival appended R and the view V, which gave {out!r}")
