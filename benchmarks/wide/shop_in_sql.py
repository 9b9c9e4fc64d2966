"""Quayline through `sqlite3`: with our package, or as a program that knows only of a file and is under `pagefold run`."""

import json
import sqlite3
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from shop import Request

STATEMENTS = json.loads(Path(__file__).with_name("statements.json").read_text())


def work(db: sqlite3.Connection, it: Request) -> int:
    def run(statement: str, *values: object) -> list[Any]:
        return db.execute(STATEMENTS[statement], values).fetchall()

    stay, now = (it.resource, it.day, it.day + it.nights - 1), time.time_ns() // 1000
    if it.kind in ("search", "book"):
        [(price, _)] = run("price", it.resource)
        assert run("slots", *stay)
    match it.kind:
        case "history":
            assert run("customer", it.customer)
            run("bookings", it.customer)
        case "book":
            run("occupy", 1, *stay)
            run("book", it.customer, it.resource, it.day, it.nights, price * it.nights, now, it.note)
            return 1
        case "pay":
            for booking, cents in run("unpaid", it.customer):
                run("pay", booking, cents, now)
                run("paid", cents, booking)
        case "edit":
            run("edit", it.note, it.customer)
        case "cancel":
            for booking, resource, day, nights in run("confirmed", it.customer):
                run("occupy", -1, resource, day, day + nights - 1)
                run("cancel", booking)
                run("refund", booking)
                return -1
    return 0


def connect(name: str) -> Callable[[Request], int]:
    def plainly(request: Request) -> int:
        with db:
            db.execute("BEGIN IMMEDIATE" if request.writes else "BEGIN")
            return work(db, request)

    if name == "run":
        db = sqlite3.connect("run.db", timeout=30)
        return plainly
    import pagefold

    db = pagefold.connect(name)
    return lambda it: pagefold.transaction(db, lambda: work(db, it), repeatable=True) if it.writes else plainly(it)
