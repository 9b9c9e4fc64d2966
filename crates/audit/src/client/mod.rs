//! A client process: stock SQLite with the extension loaded, running one transaction at a time.

mod lists;
pub(crate) mod pool;
mod session;
mod workload;

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, Result, anyhow};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use crate::record::{Micros, Outcome, Recorder};
use session::Session;
pub(crate) use workload::DATABASES;
use workload::{Database, Plan, Workload};

/// What a client process is for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Task {
    /// Creates its database.
    Create,
    /// Runs the workload until its standard input is closed.
    Work,
    /// Reads the whole database.
    Survey,
}

/// All that a client process is told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Orders {
    task: Task,
    client: u32,
    /// A position in [`DATABASES`].
    database: usize,
    extension: PathBuf,
    record: PathBuf,
    seed: u64,
    round_start: Micros,
}

fn log_path(record: &Path, client: u32) -> PathBuf {
    record.join(format!("client-{client}.log"))
}

/// The body of a client process, given its orders in JSON.
pub fn main(orders: &str) -> Result<()> {
    let orders: Orders = serde_json::from_str(orders)?;
    let database = DATABASES.get(orders.database).context("no such database")?;
    pagefold_sqlite::load(&orders.extension).context("cannot load the extension")?;
    let recorder = Recorder::create(&orders.record, &format!("client-{}", orders.client))?;
    let mut session =
        Session::new(orders.client, database.name, recorder, log_path(&orders.record, orders.client))?;
    match orders.task {
        Task::Create => create(database),
        Task::Work => work(session, Workload::new(database, orders.client, orders.seed, orders.round_start)),
        Task::Survey => {
            let failure = session.run(Plan::survey())?.answer.failure;
            failure.map_or(Ok(()), |failure| Err(anyhow!(failure.text)))
        }
    }
}

fn create(database: &Database) -> Result<()> {
    let db = Connection::open(format!("file:{}?vfs=pagefold", database.name))?;
    db.pragma_update(None, "page_size", database.page_size)?;
    Ok(db.execute_batch(lists::SCHEMA)?)
}

fn work(mut session: Session, mut workload: Workload) -> Result<()> {
    let dismissed = thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));
    while !dismissed.is_finished() {
        let transaction = session.run(workload.next())?;
        if let (Some(stamp), Some((key, _))) = (transaction.made(), transaction.appends().next()) {
            workload.remember(stamp, key);
            // Tells the pool that this database takes writes.
            println!("{}", transaction.request.start);
        }
        // During an outage, instant refusals would otherwise swamp the record.
        if transaction.answer.outcome == Outcome::Failed {
            thread::sleep(Duration::from_millis(2));
        }
    }
    Ok(())
}
