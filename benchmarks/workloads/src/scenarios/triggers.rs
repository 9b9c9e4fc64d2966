//! A shop in which the schema does the work: one statement cascades through three tables.

use super::prelude::*;

pub const SCENARIO: Scenario = Scenario::new(
    "triggers",
    "orders whose totals are kept by triggers, with cascading foreign keys",
    &DATA,
    &[Kind::write("order", 5, 1, order), Kind::write("amend", 2, 0, amend), Kind::write("void", 3, -1, void)],
);

const DATA: Data = Data {
    name: "triggers",
    takes_keys: false,
    load,
    sizes: "SELECT max(id) FROM customers",
    balance: "SELECT count(*) FROM orders",
    rules: &[
        ("a row has lost its parent", "SELECT count(*) FROM pragma_foreign_key_check"),
        (
            "orders disagree with their lines",
            "SELECT count(*) FROM orders WHERE cents != (SELECT total(cents) FROM lines WHERE order_id = orders.id)",
        ),
        (
            "customers disagree with their orders",
            "SELECT count(*) FROM customers
             WHERE owes != (SELECT total(cents) FROM orders WHERE customer_id = customers.id)",
        ),
    ],
};

fn add_line(db: &Db, draw: &mut Draw, order: i64) -> Step {
    db.change_one(
        "INSERT INTO lines VALUES (?, ?, ?, ?)",
        params![order, draw.id(), draw.any_of(9999), draw.word()],
    )
}

fn order(db: &Db, draw: &mut Draw) -> Step {
    let (order, [customers, ..]) = (draw.id(), draw.sizes);
    db.change_one("INSERT INTO orders VALUES (?, ?, 0)", [order, draw.any_of(customers)])?;
    (0..draw.any_of(4)).try_for_each(|_| add_line(db, draw, order))
}

fn any_order(db: &Db, draw: &mut Draw) -> Step<i64> {
    db.find("SELECT id FROM orders WHERE id >= ? LIMIT 1", [draw.id()]).map(|[order]| order)
}

fn amend(db: &Db, draw: &mut Draw) -> Step {
    let order = any_order(db, draw)?;
    add_line(db, draw, order)
}

fn void(db: &Db, draw: &mut Draw) -> Step {
    db.change_one("DELETE FROM orders WHERE id = ?", [any_order(db, draw)?])
}

fn load(db: &Db, draw: &mut Draw, mb: f64, _: Keys) -> Step {
    db.script(
        "CREATE TABLE customers(id INTEGER PRIMARY KEY, owes INT NOT NULL CHECK (owes >= 0), address TEXT);
         CREATE TABLE orders(id INTEGER PRIMARY KEY, customer_id INT NOT NULL REFERENCES customers,
                             cents INT NOT NULL);
         CREATE INDEX orders_by_customer ON orders(customer_id);
         CREATE TABLE lines(order_id INT REFERENCES orders ON DELETE CASCADE, id INT, cents INT NOT NULL,
                            item TEXT, PRIMARY KEY(order_id, id)) WITHOUT ROWID;
         CREATE TRIGGER line_added AFTER INSERT ON lines
             BEGIN UPDATE orders SET cents = cents + new.cents WHERE id = new.order_id; END;
         CREATE TRIGGER order_changed AFTER UPDATE OF cents ON orders
             BEGIN UPDATE customers SET owes = owes + new.cents - old.cents WHERE id = new.customer_id; END;
         CREATE TRIGGER order_voided AFTER DELETE ON orders
             BEGIN UPDATE customers SET owes = owes - old.cents WHERE id = old.customer_id; END;",
    )?;
    let customers = rows(mb, 370);
    draw.sizes[0] = customers;
    (1..=customers).try_for_each(|id| {
        db.change_one("INSERT INTO customers VALUES (?, 0, ?)", params![id, draw.note()])
    })?;
    (0..2 * customers).try_for_each(|_| order(db, draw))
}
