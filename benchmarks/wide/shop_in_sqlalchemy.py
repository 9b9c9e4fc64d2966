"""Quayline through SQLAlchemy's ORM."""

import time
from collections.abc import Callable
from functools import partial
from typing import Any

import pagefold.sqlalchemy
from shop import Request
from sqlalchemy import create_engine, delete, select
from sqlalchemy.dialects import registry
from sqlalchemy.ext.automap import automap_base
from sqlalchemy.orm import Session, sessionmaker

# Installing the package would do this.
registry.register("sqlite.pagefold", "pagefold.sqlalchemy", "Dialect")
engine, base = create_engine("sqlite+pagefold:///sqlalchemy"), automap_base()
base.prepare(engine)
Resource, Slot, Customer, Booking, Payment = (base.classes[it] for it in "resources slots customers bookings payments".split())
sessions = sessionmaker(engine)


def slots(session: Session, resource: int, day: int, nights: int) -> list[Any]:
    return list(session.scalars(select(Slot).where(Slot.resource_id == resource, Slot.day.between(day, day + nights - 1))))


def work(it: Request, session: Session) -> int:
    now, own = time.time_ns() // 1000, {"customer_id": it.customer, "status": "confirmed"}
    if it.kind in ("search", "book"):
        cents = session.get_one(Resource, it.resource).price_cents * it.nights
        assert (found := slots(session, it.resource, it.day, it.nights))
    match it.kind:
        case "history":
            session.get_one(Customer, it.customer)
            session.scalars(select(Booking).filter_by(customer_id=it.customer)).all()
        case "book":
            for slot in found:
                slot.booked += 1
            stay = {"resource_id": it.resource, "day": it.day, "nights": it.nights}
            session.add(Booking(**own, **stay, total_cents=cents, paid_cents=0, created_at=now, note=it.note))
            return 1
        case "pay":
            for booking in session.scalars(select(Booking).filter_by(**own, paid_cents=0).limit(1)).all():
                session.add(Payment(booking_id=booking.id, amount_cents=booking.total_cents, created_at=now))
                booking.paid_cents = booking.total_cents
        case "edit":
            session.get_one(Customer, it.customer).notes = it.note
        case "cancel":
            for booking in session.scalars(select(Booking).filter_by(**own).limit(1)).all():
                for slot in slots(session, booking.resource_id, booking.day, booking.nights):
                    slot.booked -= 1
                session.execute(delete(Payment).filter_by(booking_id=booking.id))
                session.delete(booking)
                return -1
    return 0


def plainly(request: Request) -> int:
    with sessions.begin() as session:
        return work(request, session)


def connect(_: str) -> Callable[[Request], int]:
    # A package that has no `transaction` repeats with `retry`.
    if not hasattr(pagefold.sqlalchemy, "transaction"):
        retried = pagefold.retry(plainly)
        return lambda it: retried(it) if it.writes else plainly(it)
    return lambda it: pagefold.sqlalchemy.transaction(sessions, partial(work, it), repeatable=True) if it.writes else plainly(it)
