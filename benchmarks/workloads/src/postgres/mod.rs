//! PostgreSQL, for comparison. It runs the very transactions that SQLite does, on the same rows.

mod copy;
pub(crate) mod quayline;
mod replicas;
mod session;

use rusqlite::Connection;

pub use self::replicas::Replicas;
pub(crate) use self::session::Session;
use crate::scenario::Tables;

pub const BYTES: &str = "SELECT sum(pg_total_relation_size(oid))::bigint FROM pg_class
                         WHERE relkind = 'r' AND relnamespace = current_schema::regnamespace";

/// Copies a SQLite database, and leaves nothing for PostgreSQL to tidy or flush during the run.
pub fn load(session: &mut Session, source: &Connection, tables: Tables) -> anyhow::Result<()> {
    let mut transaction = session.client.transaction()?;
    // A replica's role spares it from checking the foreign keys of each row.
    transaction.batch_execute(&format!(
        "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET LOCAL session_replication_role = replica;
         CREATE SCHEMA {}",
        session.schema
    ))?;
    match tables {
        Tables::Quayline => quayline::create(source, &mut transaction)?,
        Tables::Translated { then } => {
            copy::translate(source, &mut transaction)?;
            transaction.batch_execute(then)?;
        }
    }
    let names = "SELECT string_agg(tablename, ', ') FROM pg_tables WHERE schemaname = current_schema";
    let names: String = transaction.query_one(names, &[])?.try_get(0)?;
    transaction.commit()?;
    session.script(&format!("VACUUM (FREEZE, ANALYZE) {names}"))?;
    Ok(session.script("CHECKPOINT")?)
}

/// What `amcheck` complains of. It holds every B-tree against its table, as `integrity_check` does.
pub fn check_integrity(session: &mut Session) -> Option<String> {
    // The lock keeps two checkers from both creating the extension.
    let checked = session.script(
        "SELECT pg_advisory_xact_lock(0); CREATE EXTENSION IF NOT EXISTS amcheck SCHEMA public; COMMIT;
         BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL work_mem = '256MB'; SET LOCAL enable_seqscan = on;
         SELECT bt_index_check(oid, true) FROM pg_class
         WHERE relkind = 'i' AND relnamespace = current_schema::regnamespace
           AND relam = (SELECT oid FROM pg_am WHERE amname = 'btree')",
    );
    checked.err().map(|error| format!("amcheck said: {error}"))
}
