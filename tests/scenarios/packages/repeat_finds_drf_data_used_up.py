#!/usr/bin/python3
"""Django REST framework: a permission check reads request.data, and the @concurrent view pops a key. The repeat saves None,
with status 200.

The control has no such check. Needs djangorestframework in CLIENT_PACKAGES. Breaks frameworks.md: a request's body is put back
as it was. 5645dc8 has it too. Cause: _CONTAINERS lacks _data and _full_data.
"""

from rig.applications import dj, shop
from rig.packages import must
from rig.script import verdict

db = shop()
out = must(
    dj("""
    from django.test import Client
    from django.urls import path
    from rest_framework.views import APIView, Response
    class Buy(APIView):
        def check_permissions(self, request): assert CONTROL or 'item' in request.data
        @concurrent
        def post(self, request):
            sell(request.data.pop('item', None)); return Response()
    urlpatterns = [path('', Buy.as_view())]
    print(Client(raise_request_exception=False).post('/', {'item': 'hat'},
            content_type='application/json').status_code, len(calls))
""")
)
rows = db.execute("SELECT * FROM log").fetchall()
verdict(rows == [("None",)], f"{out} calls; saved: {rows!r}")
