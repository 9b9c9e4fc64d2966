//! Quayline's tables as someone who knows PostgreSQL would make them.

use postgres::Transaction;
use postgres::binary_copy::BinaryCopyInWriter;
use rusqlite::Connection;

use super::Session;
use super::session::convert;

/// The same numbers as the scenario's own query gives.
pub const SIZES: &str = "SELECT (SELECT max(id) FROM resources), (SELECT max(id) FROM customers),
                                count(to_regclass('bookings_by_time'))";

pub const BYTES: &str = "SELECT sum(pg_total_relation_size(oid))::bigint FROM pg_class
                         WHERE relkind = 'r' AND relnamespace = current_schema::regnamespace";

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

/// Copies a SQLite database, and leaves nothing for PostgreSQL to tidy or flush during the run.
pub fn load(session: &mut Session, source: &Connection) -> anyhow::Result<()> {
    let mut transaction = session.client.transaction()?;
    transaction.batch_execute(&format!("CREATE SCHEMA {}; {SCHEMA}", session.schema))?;
    for (table, order) in TABLES {
        copy(source, table, order, &mut transaction)?;
    }
    if source.prepare("SELECT 1 FROM sqlite_schema WHERE name = 'bookings_by_time'")?.exists([])? {
        transaction.batch_execute(FOR_SERIAL_KEYS)?;
    }
    transaction.commit()?;
    session.script(&format!("VACUUM (FREEZE, ANALYZE) {}", TABLES.map(|(table, _)| table).join(", ")))?;
    Ok(session.script("CHECKPOINT")?)
}

fn copy(source: &Connection, table: &str, order: &str, to: &mut Transaction) -> anyhow::Result<()> {
    let query = format!("SELECT * FROM {table} ORDER BY {order}");
    let types: Vec<_> = to.prepare(&query)?.columns().iter().map(|column| column.type_().clone()).collect();
    let mut writer = BinaryCopyInWriter::new(to.copy_in(&format!("COPY {table} FROM STDIN BINARY"))?, &types);
    let mut statement = source.prepare(&query)?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let values = types.iter().enumerate().map(|(column, wanted)| convert(row.get_ref(column)?, wanted));
        writer.write_raw(values.collect::<Result<Vec<_>, _>>()?.iter().map(|value| &**value))?;
    }
    writer.finish()?;
    Ok(())
}

/// What `amcheck` complains of. It holds every index against its table, as `integrity_check` does.
pub fn check_integrity(session: &mut Session) -> Option<String> {
    // The lock keeps two checkers from both creating the extension.
    let checked = session.script(
        "SELECT pg_advisory_xact_lock(0); CREATE EXTENSION IF NOT EXISTS amcheck SCHEMA public; COMMIT;
         BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL work_mem = '256MB';
         SELECT bt_index_check(oid, true) FROM pg_class
         WHERE relkind = 'i' AND relnamespace = current_schema::regnamespace",
    );
    checked.err().map(|error| format!("amcheck said: {error}"))
}
