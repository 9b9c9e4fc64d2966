#!/usr/bin/python3
"""A `@concurrent` view's `request.user` keeps a relation whose row was deleted before its transaction.

Cause: `_users.refresh` leaves a loaded object as it is if it finds no row. In the control no decorator has loaded the relation.
"""

from rig.applications import dj, shop
from rig.packages import must
from rig.script import verdict

db = shop("CREATE TABLE shop_voucher(id INTEGER PRIMARY KEY, user_id)")
must(
    dj("""
    import threading
    from django.contrib.auth.decorators import user_passes_test
    from django.db import models
    from django.http import HttpResponse
    from django.test import Client
    from django.urls import path
    class Voucher(models.Model):
        user = models.OneToOneField(User, models.CASCADE)
        class Meta: app_label = 'shop'
    together = threading.Barrier(2)
    def may_redeem(user):
        return (CONTROL or hasattr(user, 'voucher')) and together.wait(20) >= 0
    @user_passes_test(may_redeem)
    @concurrent
    def redeem(request):
        if hasattr(request.user, 'voucher'):
            Voucher.objects.filter(pk=request.user.voucher.pk).delete()
            connection.cursor().execute("INSERT INTO log VALUES ('paid out')")
        return HttpResponse()
    urlpatterns = [path('', redeem)]
    ann = User.objects.create(username='ann'); Voucher.objects.create(user=ann)
    clients = [Client(), Client()]
    for it in clients: it.force_login(ann)
    threads = [threading.Thread(target=it.post, args=['/']) for it in clients]
    for it in threads: it.start()
    for it in threads: it.join()
""")
)
[(paid,)] = db.execute("SELECT count(*) FROM log")
verdict(paid != 1, f"one voucher was paid out {paid} times")
