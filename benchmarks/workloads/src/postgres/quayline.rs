//! Quayline's tables as someone who knows PostgreSQL would make them.

use postgres::Transaction;
use rusqlite::Connection;

use super::copy::copy_rows;

/// The same numbers as the scenario's own query gives.
pub const SIZES: &str = "SELECT (SELECT max(id) FROM resources), (SELECT max(id) FROM customers),
                                count(to_regclass('bookings_by_time'))";

/// Pages of tables that are updated keep some room, so that a row's new version needs no new index entries.
const SCHEMA: &str = "
    CREATE TABLE resources(id int PRIMARY KEY, name text NOT NULL, price_cents int NOT NULL, description text);
    CREATE TABLE slots(resource_id int, day int, capacity int NOT NULL, booked int NOT NULL,
                       PRIMARY KEY(resource_id, day)) WITH (fillfactor = 70);
    CREATE TABLE customers(id int PRIMARY KEY, email text NOT NULL UNIQUE, name text NOT NULL, notes text)
        WITH (fillfactor = 90);
    CREATE TABLE bookings(id bigserial PRIMARY KEY, customer_id int NOT NULL, resource_id int NOT NULL,
                          day int NOT NULL, nights int NOT NULL, status text NOT NULL, total_cents int NOT NULL,
                          paid_cents int NOT NULL, created_at bigint NOT NULL, note text) WITH (fillfactor = 90);
    CREATE INDEX bookings_by_customer ON bookings(customer_id);
    CREATE INDEX bookings_by_resource ON bookings(resource_id, day);
    CREATE TABLE payments(id bigserial PRIMARY KEY, booking_id bigint NOT NULL, amount_cents int NOT NULL,
                          created_at bigint NOT NULL);
    CREATE INDEX payments_by_booking ON payments(booking_id);";

const FOR_SERIAL_KEYS: &str = "
    CREATE INDEX bookings_by_time ON bookings(created_at);
    SELECT setval('bookings_id_seq', max(id)) FROM bookings;
    SELECT setval('payments_id_seq', max(id)) FROM payments;";

/// Each table, with the order in which its rows came. Copying in that order fills the indexes as use would.
const TABLES: [(&str, &str); 5] = [
    ("resources", "id"),
    ("slots", "resource_id, day"),
    ("customers", "id"),
    ("bookings", "created_at"),
    ("payments", "created_at"),
];

pub fn create(source: &Connection, to: &mut Transaction) -> anyhow::Result<()> {
    to.batch_execute(SCHEMA)?;
    for (table, order) in TABLES {
        copy_rows(source, table, &format!("ORDER BY {order}"), to)?;
    }
    if source.prepare("SELECT 1 FROM sqlite_schema WHERE name = 'bookings_by_time'")?.exists([])? {
        to.batch_execute(FOR_SERIAL_KEYS)?;
    }
    Ok(())
}
