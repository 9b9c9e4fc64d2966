"""Django's admin and auth: logging in and out, and adding, changing and deleting users and groups."""

import common
from django_site import PASSWORD, Browser, start, urlpatterns

start()

from django.contrib import admin
from django.contrib.auth.models import Group, Permission, User
from django.core.management import call_command
from django.db import transaction
from django.urls import path

urlpatterns.append(path("admin/", admin.site.urls))


def fill():
    call_command("migrate", verbosity=0)
    User.objects.create_superuser("root", password=PASSWORD)
    with transaction.atomic():
        everyone = Group.objects.create(name="everyone")
        for number in range(common.ROWS):
            user = User.objects.create_user(f"old{number}")
            user.groups.add(everyone)
            Browser().force_login(user)


def play(number):
    browser, name = Browser(), f"new{number}"
    browser.submit("/admin/login/", {"username": "root", "password": PASSWORD})
    permissions = list(Permission.objects.values_list("id", flat=True))
    browser.submit("/admin/auth/group/add/", {"name": name, "permissions": permissions[:6]})
    group = Group.objects.get(name=name).id
    browser.submit(f"/admin/auth/group/{group}/change/", {"name": name, "permissions": permissions[3:9]})
    passwords = {"password1": PASSWORD, "password2": PASSWORD, "usable_password": "true"}
    browser.submit("/admin/auth/user/add/", {"username": name, **passwords})
    user = User.objects.get(username=name).id
    joined = {"date_joined_0": "2026-01-01", "date_joined_1": "12:00:00"}
    rights = {"is_active": "on", "is_staff": "on", "groups": [1, group], "user_permissions": permissions[:2]}
    browser.submit(f"/admin/auth/user/{user}/change/", {"username": name, **joined, **rights})
    browser.submit(f"/admin/auth/user/{user}/password/", passwords)

    newcomer = Browser()
    newcomer.submit("/admin/login/", {"username": name, "password": PASSWORD})
    renewal = {"old_password": PASSWORD, "new_password1": "staple", "new_password2": "staple"}
    newcomer.submit("/admin/password_change/", renewal)
    newcomer.submit("/admin/logout/", status=200)

    leavers = User.objects.filter(username__in=[f"old{2 * number}", f"old{2 * number + 1}"])
    selected = {"action": "delete_selected", "_selected_action": [it.id for it in leavers], "post": "yes"}
    browser.submit("/admin/auth/user/", selected)
    browser.submit(f"/admin/auth/user/{user}/delete/", {"post": "yes"})
    browser.submit(f"/admin/auth/group/{group}/delete/", {"post": "yes"})
    browser.submit("/admin/logout/", status=200)


common.main(fill, play)
