"""Quayline through Django's ORM."""

import time
from collections.abc import Callable
from functools import partial
from typing import Any

import django
import pagefold.django
from django.conf import settings
from django.db import models
from django.db.transaction import atomic
from shop import Request

settings.configure(DATABASES={"default": {"ENGINE": "pagefold.django", "NAME": "django"}})
django.setup()


def model(table: str, integers: str, texts: str = "", **others: Any) -> Any:
    fields: dict[str, Any] = {name: models.IntegerField() for name in integers.split()}
    fields |= {name: models.TextField() for name in texts.split()}
    meta = type("Meta", (), {"app_label": "shop", "db_table": table})
    return type(table, (models.Model,), {"__module__": __name__, "Meta": meta, **fields, **others})


Resource = model("resources", "price_cents", "name description")
Slot = model("slots", "resource_id day capacity booked", pk=models.CompositePrimaryKey("resource_id", "day"))
Customer = model("customers", "", "email name notes")
Booking = model("bookings", "customer_id resource_id day nights total_cents paid_cents created_at", "status note")
Payment = model("payments", "booking_id amount_cents created_at")


def slots(resource: int, day: int, nights: int) -> Any:
    return Slot.objects.filter(resource_id=resource, day__range=(day, day + nights - 1))


def work(it: Request) -> int:
    now, own = time.time_ns() // 1000, {"customer_id": it.customer, "status": "confirmed"}
    if it.kind in ("search", "book"):
        cents = Resource.objects.get(pk=it.resource).price_cents * it.nights
        assert list(slots(it.resource, it.day, it.nights))
    match it.kind:
        case "history":
            Customer.objects.get(pk=it.customer)
            list(Booking.objects.filter(customer_id=it.customer))
        case "book":
            slots(it.resource, it.day, it.nights).update(booked=models.F("booked") + 1)
            stay = {"resource_id": it.resource, "day": it.day, "nights": it.nights}
            Booking.objects.create(**own, **stay, total_cents=cents, paid_cents=0, created_at=now, note=it.note)
            return 1
        case "pay":
            for booking in Booking.objects.filter(**own, paid_cents=0)[:1]:
                Payment.objects.create(booking_id=booking.id, amount_cents=booking.total_cents, created_at=now)
                booking.paid_cents = booking.total_cents
                booking.save(update_fields=["paid_cents"])
        case "edit":
            Customer.objects.filter(pk=it.customer).update(notes=it.note)
        case "cancel":
            for booking in Booking.objects.filter(**own)[:1]:
                slots(booking.resource_id, booking.day, booking.nights).update(booked=models.F("booked") - 1)
                Payment.objects.filter(booking_id=booking.id).delete()
                booking.delete()
                return -1
    return 0


def connect(_: str) -> Callable[[Request], int]:
    plainly = atomic(work)
    # A package that has no `transaction` repeats with `retry`.
    if not hasattr(pagefold.django, "transaction"):
        retried = pagefold.retry(plainly)
        return lambda request: retried(request) if request.writes else plainly(request)
    return lambda it: pagefold.django.transaction(partial(work, it), repeatable=True) if it.writes else plainly(it)
