# A database for each tenant: pip install ./clients/python django && python examples/tenants_django.py
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import django
from django.conf import settings
from django.db import connection, connections, models
from django.http import HttpRequest, HttpResponse
from django.test import Client
from django.urls import path
from pagefold.django import concurrent
from pagefold.django.base import DatabaseWrapper

settings.configure(
    # Outside a request there is no tenant, and any query is an error.
    DATABASES={"default": {"ENGINE": "pagefold.django.sqlite3", "NAME": ""}},
    MIDDLEWARE=[f"{__name__}.choose_tenant"],
    # A client can't invent a tenant, since Django refuses any other host.
    ALLOWED_HOSTS=["ann.example.com", "bob.example.com"],
    ROOT_URLCONF=__name__,
)
django.setup()


@contextmanager
def tenant(name: str) -> Iterator[None]:
    """Makes a tenant's database the default one, for this thread."""
    usual = connections["default"]
    connections["default"] = DatabaseWrapper({**usual.settings_dict, "NAME": f"tenants/{name}"})
    try:
        yield
    finally:
        connections["default"].close()
        connections["default"] = usual


def choose_tenant(get_response: Callable[[HttpRequest], HttpResponse]) -> Callable[[HttpRequest], HttpResponse]:
    def middleware(request: HttpRequest) -> HttpResponse:
        with tenant(request.get_host().partition(".")[0].lower()):
            return get_response(request)

    return middleware


class Visit(models.Model):
    class Meta:
        app_label = "shop"


@concurrent
def visit(request: HttpRequest) -> HttpResponse:
    Visit.objects.create()
    return HttpResponse(str(Visit.objects.count()))


urlpatterns = [path("", visit)]

for name in "ann", "bob":
    # A real project would have `call_command("migrate")` here.
    with tenant(name):
        if Visit._meta.db_table not in connection.introspection.table_names():
            with connection.schema_editor() as editor:
                editor.create_model(Visit)

for name in "ann", "bob", "ann":
    print(f"{name}:", Client(headers={"host": f"{name}.example.com"}).post("/").content.decode())
