#!/usr/bin/python3
"""On a plain `sqlite3` connection, `commit()` succeeds without the earlier items if a loop catches each item's error and goes on.

It begins as in atomic_confirms_lost_items.py: after a conflict the extension rolls the whole transaction back, and interrupts
one statement. The later items then commit by themselves. The control has `pagefold.connect`, which refuses them and the commit.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import need, verdict

db = shop("""CREATE TABLE bookings(day, seat, PRIMARY KEY (day, seat)) WITHOUT ROWID;
    WITH c(day) AS (SELECT 0 UNION ALL SELECT day + 1 FROM c WHERE day < 11) INSERT INTO bookings SELECT day, 2 FROM c;
    CREATE TABLE rooms(id INTEGER PRIMARY KEY, n, plan);
    WITH c(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM c WHERE i < 1700) INSERT INTO rooms SELECT i, 0, zeroblob(50) FROM c""")
PROGRAM = """
    import sqlite3
    from contextlib import suppress
    db = pagefold.connect('shop') if CONTROL else sqlite3.connect(pagefold.uri('shop'), uri=True)
    def book(day, seat):
        if seat == 2:
            rival('UPDATE stock SET n = n + 50')
        db.execute('UPDATE rooms SET n = n + 1 WHERE id = 7')
        if seat == 2:
            db.execute('UPDATE stock SET n = n - 1 WHERE id = 1')
        if seat == 2 and day % 3 == 2:
            db.execute("UPDATE rooms SET n = n + 1 WHERE id IN (SELECT value FROM json_each('[5]'))")
        db.execute(f'INSERT INTO bookings VALUES ({day}, {seat})')
    for day in range(12):
        booked = []
        rival("INSERT INTO log VALUES ('another writer is about')")
        try:
            with db:
                db.execute('BEGIN')
                for seat in range(7):
                    try:
                        db.execute('SAVEPOINT seat'), book(day, seat), db.execute('RELEASE seat')
                        booked.append(seat)
                    except sqlite3.Error:
                        with suppress(sqlite3.Error):
                            db.execute('ROLLBACK TO seat'), db.execute('RELEASE seat')
        except sqlite3.Error:
            booked = []
        print((day, booked))
"""
orders = [eval(line) for line in must(py(PROGRAM)).splitlines()]
need(any(booked for _, booked in orders), "nothing was booked")
for day, booked in orders:
    saved = [seat for (seat,) in db.execute("SELECT seat FROM bookings WHERE day = ? AND seat != 2", [day])]
    if saved != booked:
        verdict(True, f"order {day} confirmed the seats {booked}, and saved {saved}")
verdict(False, "each order saved what it confirmed")
