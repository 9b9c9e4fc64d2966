#!/usr/bin/python3
"""A SQLAlchemy block succeeds, with the items that it has confirmed missing, if `begin_nested()` blocks catch `DatabaseError`.

It begins as in atomic_confirms_lost_items.py: after a conflict the extension rolls the whole transaction back, and fails only
one `SAVEPOINT`. `_prepare` (clients/python/pagefold/_dialect.py) then finds no transaction, and silently begins another, which
the block commits. The control has no commit during the order.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import need, verdict

db = shop("""CREATE TABLE bookings(day, seat, PRIMARY KEY (day, seat)) WITHOUT ROWID;
    WITH c(day) AS (SELECT 0 UNION ALL SELECT day + 1 FROM c WHERE day < 11) INSERT INTO bookings SELECT day, 2 FROM c;
    CREATE TABLE rooms(id INTEGER PRIMARY KEY, n, plan);
    WITH c(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM c WHERE i < 1700) INSERT INTO rooms SELECT i, 0, zeroblob(50) FROM c""")
PROGRAM = """
    from sqlalchemy import create_engine, text
    from sqlalchemy.dialects import registry
    from sqlalchemy.exc import DatabaseError
    from sqlalchemy.orm import Session
    registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    session = Session(create_engine('sqlite+pagefold:///shop'))
    outer, inner = session.begin, session.begin_nested
    def run(sql):
        result = session.execute(text(sql))
        return result.returns_rows and result.all()
    def book(day, seat):
        if seat == 2 and not CONTROL:
            rival('UPDATE stock SET n = n + 50')
        run('UPDATE rooms SET n = n + 1 WHERE id = 7')
        if seat == 2:
            run('UPDATE stock SET n = n - 1 WHERE id = 1')
        if seat == 2 and day % 3 == 2:
            run("UPDATE rooms SET n = n + 1 WHERE id IN (SELECT value FROM json_each('[5]'))")
        run(f'INSERT INTO bookings VALUES ({day}, {seat})')
    for day in range(12):
        booked, errors = [], []
        rival("INSERT INTO log VALUES ('another writer is about')")
        try:
            with outer():
                for seat in range(7):
                    try:
                        with inner():
                            book(day, seat)
                        booked.append(seat)
                    except DatabaseError as error:
                        errors.append(str(error).splitlines()[0])
        except Exception as error:
            booked = []
        print((day, booked, errors))
"""
orders = [eval(line) for line in must(py(PROGRAM)).splitlines()]
need(any(booked for _, booked, _ in orders), "nothing was booked")
for day, booked, errors in orders:
    saved = [seat for (seat,) in db.execute("SELECT seat FROM bookings WHERE day = ? AND seat != 2", [day])]
    if saved != booked:
        verdict(True, f"order {day} confirmed the seats {booked}, and saved {saved}; the other seats got {errors}")
verdict(False, f"each order saved what it confirmed; the last: {orders[-1]}")
