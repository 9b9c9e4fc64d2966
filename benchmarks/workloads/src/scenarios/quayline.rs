//! Quayline, a booking service: the main workload. `benchmarks/workloads/README.md` describes it.

use std::time::Duration;

use super::prelude::*;
use crate::draw::{Sizes, micros_now};
use crate::scenario::Tables;

pub const HOT: Scenario = Scenario {
    mb: 200.0,
    postgres: Some(Tables::Quayline),
    ..Scenario::new("hot", "bookings: writers back to back on one database", &DATA, WRITES)
};
pub const SLOW: Scenario = Scenario {
    name: "slow",
    about: "hot, with 5 ms of the application's time inside each write",
    app_time: Duration::from_millis(5),
    ..HOT
};
pub const PEAK: Scenario = Scenario {
    name: "peak",
    about: "bookings: reads and writes at a fixed rate on one database",
    kinds: KINDS,
    rate: Some(5900.0),
    ..HOT
};
pub const FLEET: Scenario = Scenario {
    name: "fleet",
    about: "peak, spread over many databases",
    sizes: Some(sizes),
    mb: 4.0,
    databases: 400,
    processes: 300,
    rate: Some(10_000.0),
    ..PEAK
};

const KINDS: &[Kind] = &[
    Kind::read("search", 50, search),
    Kind::read("history", 25, history),
    Kind::write("book", 12, 1, book),
    Kind::write("pay", 5, 0, pay),
    Kind::write("edit", 5, 0, edit),
    Kind::write("cancel", 3, -1, cancel),
];
const WRITES: &[Kind] = KINDS.split_at(2).1;

pub const DATA: Data = Data {
    name: "quayline",
    takes_keys: true,
    load,
    sizes: "SELECT (SELECT max(id) FROM resources), (SELECT max(id) FROM customers),
                   (SELECT count(*) FROM sqlite_schema WHERE name IN ('bookings_by_time', 'sqlite_sequence'))",
    balance: "SELECT count(*) FROM bookings",
    rules: &[
        (
            "slots disagree with bookings",
            "WITH nights(n) AS (VALUES (0), (1), (2), (3), (4), (5), (6)),
                  entries(resource, day, rooms) AS (
                      SELECT resource_id, day, booked FROM slots UNION ALL
                      SELECT resource_id, day + n, -1 FROM bookings CROSS JOIN nights WHERE n < bookings.nights)
             SELECT count(*) FROM (SELECT sum(rooms) AS gap FROM entries GROUP BY resource, day) sums WHERE gap != 0",
        ),
        (
            "payments disagree with bookings",
            "WITH entries(booking, cents) AS (
                 SELECT booking_id, amount_cents FROM payments UNION ALL SELECT id, -paid_cents FROM bookings)
             SELECT count(*) FROM (SELECT sum(cents) AS gap FROM entries GROUP BY booking) sums WHERE gap != 0",
        ),
    ],
};

const DAYS: i64 = 365;
const LONGEST_STAY: i64 = 7;

struct Stay {
    resource: i64,
    day: i64,
    nights: i64,
}

impl Stay {
    fn draw(draw: &mut Draw) -> Self {
        let first_days = if draw.below(2) == 0 { 30 } else { DAYS - LONGEST_STAY };
        let [resources, ..] = draw.sizes;
        Self {
            resource: draw.popular_of(resources),
            day: draw.below(first_days),
            nights: draw.any_of(LONGEST_STAY),
        }
    }

    fn price(&self, db: &Db) -> Step<i64> {
        let [cents] = db.one("SELECT price_cents, name FROM resources WHERE id = ?", [self.resource])?;
        Ok(cents * self.nights)
    }

    fn read_slots(&self, db: &Db) -> Step {
        let sql = "SELECT booked, capacity - booked FROM slots WHERE resource_id = ? AND day BETWEEN ? AND ?";
        let slots = db.rows::<1>(sql, [self.resource, self.day, self.day + self.nights - 1])?;
        expect(slots.count == self.nights && slots.first[0] >= 0, "a stay's slots are missing or negative")
    }

    fn add_booked(&self, db: &Db, rooms: i64) -> Step {
        let sql = "UPDATE slots SET booked = booked + ? WHERE resource_id = ? AND day BETWEEN ? AND ?";
        let changed = db.change(sql, [rooms, self.resource, self.day, self.day + self.nights - 1])?;
        expect(changed as i64 == self.nights, "a stay's slots are missing")
    }

    fn insert(&self, db: &Db, draw: &mut Draw, total: i64, paid: i64, at: i64) -> Step {
        self.add_booked(db, 1)?;
        db.change_one(
            "INSERT INTO bookings VALUES (?, ?, ?, ?, ?, 'confirmed', ?, ?, ?, ?)",
            params![
                new_id(draw),
                customer(draw),
                self.resource,
                self.day,
                self.nights,
                total,
                paid,
                at,
                draw.note()
            ],
        )?;
        note_id(db, draw, "bookings");
        Ok(())
    }
}

fn customer(draw: &mut Draw) -> i64 {
    let [_, customers, _] = draw.sizes;
    draw.any_of(customers)
}

/// How SQLite assigns ids, unless the application does.
fn source_of_ids(draw: &Draw) -> Option<Source> {
    match draw.sizes {
        [.., 0] => None,
        [.., 1] => Some(Source::Recycled),
        _ => Some(Source::Sequence),
    }
}

fn new_id(draw: &mut Draw) -> Option<i64> {
    source_of_ids(draw).is_none().then(|| draw.id())
}

fn note_id(db: &Db, draw: &mut Draw, table: &'static str) {
    if let Some((source, id)) = source_of_ids(draw).zip(db.last_id()) {
        draw.was_given(table, source, id);
    }
}

fn insert_payment(db: &Db, draw: &mut Draw, booking: i64, cents: i64, at: i64) -> Step {
    db.change_one("INSERT INTO payments VALUES (?, ?, ?, ?)", params![new_id(draw), booking, cents, at])?;
    note_id(db, draw, "payments");
    Ok(())
}

fn search(db: &Db, draw: &mut Draw) -> Step {
    let stay = Stay::draw(draw);
    let fortnight = Stay { nights: 14.min(DAYS - stay.day), ..stay };
    fortnight.price(db)?;
    fortnight.read_slots(db)
}

fn history(db: &Db, draw: &mut Draw) -> Step {
    let customer = customer(draw);
    let [found] = db.one("SELECT id, name, notes FROM customers WHERE id = ?", [customer])?;
    db.rows::<1>("SELECT id, total_cents, note FROM bookings WHERE customer_id = ?", [customer])?;
    expect(found == customer, "another customer was found")
}

fn book(db: &Db, draw: &mut Draw) -> Step {
    let stay = Stay::draw(draw);
    let total = stay.price(db)?;
    stay.read_slots(db)?;
    stay.insert(db, draw, total, 0, micros_now())
}

fn pay(db: &Db, draw: &mut Draw) -> Step {
    let [booking, total] = db.find(
        "SELECT id, total_cents FROM bookings
         WHERE customer_id = ? AND status = 'confirmed' AND paid_cents = 0 LIMIT 1 FOR UPDATE",
        [customer(draw)],
    )?;
    insert_payment(db, draw, booking, total, micros_now())?;
    db.change_one("UPDATE bookings SET paid_cents = paid_cents + ? WHERE id = ?", [total, booking])
}

fn edit(db: &Db, draw: &mut Draw) -> Step {
    db.change_one("UPDATE customers SET notes = ? WHERE id = ?", params![draw.note(), customer(draw)])
}

fn cancel(db: &Db, draw: &mut Draw) -> Step {
    let [booking, resource, day, nights] = db.find(
        "SELECT id, resource_id, day, nights FROM bookings
         WHERE customer_id = ? AND status = 'confirmed' LIMIT 1 FOR UPDATE",
        [customer(draw)],
    )?;
    Stay { resource, day, nights }.add_booked(db, -1)?;
    db.change_one("DELETE FROM bookings WHERE id = ?", [booking])?;
    db.change("DELETE FROM payments WHERE booking_id = ?", [booking]).map(drop)
}

fn sizes(mb: f64, keys: Keys) -> Sizes {
    let ids = match keys {
        Keys::Random => 0,
        Keys::Serial => 1,
        Keys::Autoincrement => 2,
    };
    [((10.0 * mb) as i64).max(5), ((1250.0 * mb) as i64).max(10), ids]
}

fn load(db: &Db, draw: &mut Draw, mb: f64, keys: Keys) -> Step {
    let autoincrement = if keys == Keys::Autoincrement { "AUTOINCREMENT" } else { "" };
    db.script(&format!(
        "CREATE TABLE resources(id INTEGER PRIMARY KEY, name TEXT NOT NULL, price_cents INT NOT NULL,
                                description TEXT);
         CREATE TABLE slots(resource_id INT, day INT, capacity INT NOT NULL, booked INT NOT NULL,
                            PRIMARY KEY(resource_id, day)) WITHOUT ROWID;
         CREATE TABLE customers(id INTEGER PRIMARY KEY, email TEXT NOT NULL UNIQUE, name TEXT NOT NULL,
                                notes TEXT);
         CREATE TABLE bookings(id INTEGER PRIMARY KEY {autoincrement}, customer_id INT NOT NULL,
                               resource_id INT NOT NULL, day INT NOT NULL, nights INT NOT NULL,
                               status TEXT NOT NULL, total_cents INT NOT NULL, paid_cents INT NOT NULL,
                               created_at INT NOT NULL, note TEXT);
         CREATE INDEX bookings_by_customer ON bookings(customer_id);
         CREATE INDEX bookings_by_resource ON bookings(resource_id, day);
         CREATE TABLE payments(id INTEGER PRIMARY KEY {autoincrement}, booking_id INT NOT NULL,
                               amount_cents INT NOT NULL, created_at INT NOT NULL);
         CREATE INDEX payments_by_booking ON payments(booking_id);"
    ))?;
    let serial = keys != Keys::Random;
    if serial {
        db.script("CREATE INDEX bookings_by_time ON bookings(created_at)")?;
    }
    let ([resources, customers, _], bookings) = (sizes(mb, keys), (3000.0 * mb) as i64);
    draw.sizes = [resources, customers, serial.into()];
    let nightly_price = |draw: &mut Draw| 5000 + draw.below(30_000);

    for id in 1..=resources {
        let values = params![id, format!("Resource {id}"), nightly_price(draw), draw.note()];
        db.change_one("INSERT INTO resources VALUES (?, ?, ?, ?)", values)?;
        (0..DAYS)
            .try_for_each(|day| db.change_one("INSERT INTO slots VALUES (?, ?, 1000000, 0)", [id, day]))?;
    }
    for id in 1..=customers {
        let email = format!("{:08x}.{id}@example.com", draw.below(1 << 30));
        let values = params![id, email, format!("Guest {id}"), draw.note()];
        db.change_one("INSERT INTO customers VALUES (?, ?, ?, ?)", values)?;
    }
    let now = micros_now();
    for seconds_ago in (1..=bookings).rev() {
        let at = now - seconds_ago * 1_000_000;
        let stay = Stay::draw(draw);
        let total = stay.nights * nightly_price(draw);
        let paid = total * (seconds_ago % 2);
        stay.insert(db, draw, total, paid, at)?;
        if paid > 0 {
            insert_payment(db, draw, db.sqlite()?.last_insert_rowid(), paid, at)?;
        }
    }
    Ok(())
}
