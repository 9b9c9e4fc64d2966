//! A client process: stock SQLite with the extension loaded.

mod copy;
mod lists;
pub(crate) mod pool;
mod session;
mod workload;

use std::path::PathBuf;
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, Result, anyhow};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use crate::record::{CLIENTS_PER_PROCESS, Micros, Outcome, SECOND};
use session::Session;
pub(crate) use workload::DATABASES;
use workload::{Database, Plan, Workload};

/// How many clients a worker process runs. They share the extension's cache, each at a version of its own.
///
/// The first runs only short transactions on the present, so a gap in its writes is a stall and not a wait
/// for old packs. The second runs every kind. The third only reads, so it keeps asking an owner on which
/// the others' commits are stuck.
const THREADS: u32 = CLIENTS_PER_PROCESS;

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
    process: u32,
    /// A position in [`DATABASES`].
    database: usize,
    /// What the cluster's name for it begins with.
    prefix: String,
    extension: PathBuf,
    record: PathBuf,
    seed: u64,
    round_start: Micros,
}

impl Orders {
    fn name(&self) -> String {
        format!("{}{}", self.prefix, DATABASES[self.database].name)
    }

    fn uri(&self) -> String {
        format!("file:{}?vfs=pagefold", self.name())
    }

    fn log(&self) -> PathBuf {
        self.record.join(format!("process-{}.log", self.process))
    }

    /// Some workers give up early, one on each database to begin with, so that an outage of seconds leaves
    /// outcomes unknown.
    fn timeout(&self) -> Option<Micros> {
        let is_chosen = self.process.is_multiple_of(5) || self.process.is_multiple_of(12);
        (self.task == Task::Work && is_chosen).then_some(2 * SECOND)
    }
}

/// The body of a client process, given its orders in JSON.
pub fn main(orders: &str) -> Result<()> {
    let orders: Orders = serde_json::from_str(orders)?;
    let database = DATABASES.get(orders.database).context("no such database")?;
    pagefold_sqlite::load(&orders.extension).context("cannot load the extension")?;
    let first = orders.process * THREADS;
    match orders.task {
        Task::Create => create(&orders.uri(), database),
        Task::Work => {
            let dismissed = thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));
            thread::scope(|scope| {
                let (orders, dismissed) = (&orders, &dismissed);
                let start = |client| scope.spawn(move || work(orders, client, || dismissed.is_finished()));
                let threads: Vec<_> = (first..first + THREADS).map(start).collect();
                threads.into_iter().try_for_each(|thread| thread.join().expect("a client panicked"))
            })
        }
        Task::Survey => {
            let failure = Session::new(&orders, first)?.run(Plan::survey())?.answer.failure;
            failure.map_or(Ok(()), |failure| Err(anyhow!(failure.text)))
        }
    }
}

fn create(uri: &str, database: &Database) -> Result<()> {
    let db = Connection::open(uri)?;
    db.pragma_update(None, "page_size", database.page_size)?;
    Ok(db.execute_batch(lists::SCHEMA)?)
}

fn work(orders: &Orders, client: u32, dismissed: impl Fn() -> bool) -> Result<()> {
    let mut session = Session::new(orders, client)?;
    let mut workload = Workload::new(&DATABASES[orders.database], client, orders.seed, orders.round_start);
    let only_reads = client % THREADS == THREADS - 1;
    while !dismissed() {
        let plan = match client % THREADS {
            0 => workload.next_short(),
            1 => workload.next_of_any_kind(),
            _ => workload.next_read(),
        };
        let transaction = session.run(plan)?;
        if let (Some(stamp), Some((key, _))) = (transaction.made(), transaction.appends().next()) {
            workload.remember(stamp, key);
            // Tells the pool that this database takes writes.
            println!("{}", transaction.request.start);
        }
        // Reads, or the instant refusals of an outage, would otherwise swamp the record.
        if only_reads || transaction.answer.outcome == Outcome::Failed {
            thread::sleep(Duration::from_millis(4));
        }
    }
    Ok(())
}
