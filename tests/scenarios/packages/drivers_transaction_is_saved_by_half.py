#!/usr/bin/python3
"""With our package, better-sqlite3's own `db.transaction` throws, and yet its later items are saved.

It begins as in atomic_confirms_lost_items.py: after a conflict the extension rolls the whole transaction back, and fails only
one statement. The later nested transactions then commit by themselves. `watch` (clients/node/driver.js) refuses such writes only
if the connection is `enclosed`, which Knex's transactions set and the driver's own do not.
The control has no commit during the order.
"""

import json

from rig.applications import js, shop
from rig.packages import must
from rig.script import need, verdict

db = shop("""CREATE TABLE bookings(day, seat, PRIMARY KEY (day, seat)) WITHOUT ROWID;
    WITH c(day) AS (SELECT 0 UNION ALL SELECT day + 1 FROM c WHERE day < 11) INSERT INTO bookings SELECT day, 2 FROM c;
    CREATE TABLE rooms(id INTEGER PRIMARY KEY, n, plan);
    WITH c(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM c WHERE i < 1700) INSERT INTO rooms SELECT i, 0, zeroblob(50) FROM c""")
PROGRAM = """
    const db = new Database("shop.db"), run = (sql) => db.prepare(sql).run();
    const book = db.transaction((day, seat) => {
      if (seat === 2 && !CONTROL) rival("UPDATE stock SET n = n + 50");
      run("UPDATE rooms SET n = n + 1 WHERE id = 7");
      if (seat === 2) run("UPDATE stock SET n = n - 1 WHERE id = 1");
      if (seat === 2 && day % 3 === 2) run("UPDATE rooms SET n = n + 1 WHERE id IN (SELECT value FROM json_each('[5]'))");
      run(`INSERT INTO bookings VALUES (${day}, ${seat})`);
    });
    for (let day = 0; day < 12; day++) {
      let booked = [], errors = [];
      rival("INSERT INTO log VALUES ('another writer is about')");
      try {
        db.transaction(() => {
          for (let seat = 0; seat < 7; seat++) {
            try { book(day, seat), booked.push(seat); } catch (error) { errors.push(error.message); }
          }
        })();
      } catch (error) { booked = [], errors.push(error.message); }
      console.log(JSON.stringify([day, booked, errors]));
    }
"""
orders = [json.loads(line) for line in must(js(PROGRAM)).splitlines()]
need(any(booked for _, booked, _ in orders), "nothing was booked")
for day, booked, errors in orders:
    saved = [seat for (seat,) in db.execute("SELECT seat FROM bookings WHERE day = ? AND seat != 2", [day])]
    if saved != booked:
        verdict(True, f"order {day} confirmed the seats {booked}, and saved {saved}; its errors were {errors}")
verdict(False, "each order saved what it confirmed")
