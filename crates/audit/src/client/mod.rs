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

use crate::record::{CLIENTS_PER_PROCESS, DEFAULT_TIMEOUT, Micros, Outcome, Region, SECOND};
use crate::sql::client::{self as sql, Site};
pub(crate) use lists::padding;
use session::Session;
pub(crate) use workload::{DATABASES, Load, REBUILD, TENANTS};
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
    /// The same on a follower, where it mostly reads.
    Visit,
    /// Reads the whole database.
    Survey,
}

/// The database that a client process works on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Subject {
    /// A position in [`DATABASES`].
    Lists(usize),
    /// A position in [`sql::DATABASES`].
    Sql(usize),
}

impl Subject {
    pub fn name(self) -> &'static str {
        match self {
            Self::Lists(position) => DATABASES[position].name,
            Self::Sql(position) => sql::DATABASES[position].name,
        }
    }
}

/// All that a client process is told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Orders {
    task: Task,
    process: u32,
    database: Subject,
    region: Region,
    /// How many workers of that database come before it. A process that replaces another takes its rank.
    rank: usize,
    /// What the cluster's name for it begins with.
    prefix: String,
    extension: PathBuf,
    record: PathBuf,
    seed: u64,
    round_start: Micros,
}

impl Orders {
    fn name(&self) -> String {
        format!("{}{}", self.prefix, self.database.name())
    }

    fn uri(&self) -> String {
        format!("file:{}?vfs=pagefold", self.name())
    }

    fn log(&self) -> PathBuf {
        self.record.join(format!("process-{}.log", self.process))
    }

    /// Some workers give up early, one on each database to begin with, so that an outage of seconds leaves
    /// outcomes unknown. Most SQL workers do, so that their reads fail in the middle of a statement.
    fn timeout(&self) -> Option<Micros> {
        let is_chosen = self.process.is_multiple_of(5) || self.process.is_multiple_of(12);
        match self.database {
            _ if self.task != Task::Work => None,
            Subject::Lists(_) => is_chosen.then_some(2 * SECOND),
            Subject::Sql(_) => [Some(SECOND), Some(SECOND), None, Some(2 * SECOND)][self.rank % 4],
        }
    }

    /// Some processes get a cache too small for the database, so that they keep asking the servers.
    fn cache(&self) -> &'static str {
        match self.database {
            Subject::Lists(_) if self.process.is_multiple_of(3) => "1MB",
            Subject::Sql(_) if self.task == Task::Work && self.rank.is_multiple_of(3) => "16KB",
            _ => "64MB",
        }
    }
}

/// The body of a client process, given its orders in JSON.
pub fn main(orders: &str) -> Result<()> {
    let orders: Orders = serde_json::from_str(orders)?;
    pagefold_sqlite::load(&orders.extension).context("cannot load the extension")?;
    match orders.database {
        Subject::Lists(position) => {
            serve_lists(&orders, DATABASES.get(position).context("no such database")?)
        }
        Subject::Sql(position) => {
            serve_sql(&orders, sql::DATABASES.get(position).context("no such database")?)
        }
    }
}

fn serve_lists(orders: &Orders, database: &'static Database) -> Result<()> {
    match orders.task {
        Task::Create => create(&orders.uri(), database),
        Task::Work | Task::Visit => {
            run_clients(orders, |client, dismissed| work(orders, database, client, dismissed))
        }
        Task::Survey => {
            let failure =
                Session::new(orders, orders.process * THREADS)?.run(Plan::survey(database))?.answer.failure;
            failure.map_or(Ok(()), |failure| Err(anyhow!(failure.text)))
        }
    }
}

fn serve_sql(orders: &Orders, database: &'static sql::Database) -> Result<()> {
    let site = Site { database, uri: orders.uri(), folder: orders.record.join(database.name) };
    let timeout = orders.timeout().unwrap_or(DEFAULT_TIMEOUT);
    match orders.task {
        Task::Create => site.create(),
        Task::Work | Task::Visit => {
            run_clients(orders, |client, dismissed| site.work(client, orders.seed, timeout, dismissed))
        }
        Task::Survey => site.survey(),
    }
}

/// Runs each of a worker's clients in a thread, with its number and a way to ask whether it has been dismissed.
fn run_clients(orders: &Orders, client: impl Fn(u32, &dyn Fn() -> bool) -> Result<()> + Sync) -> Result<()> {
    let dismissed = thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));
    let first = orders.process * THREADS;
    thread::scope(|scope| {
        let (client, dismissed) = (&client, &dismissed);
        let start = |number| scope.spawn(move || client(number, &|| dismissed.is_finished()));
        let threads: Vec<_> = (first..first + THREADS).map(start).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a client panicked"))
    })
}

fn create(uri: &str, database: &Database) -> Result<()> {
    let db = Connection::open(uri)?;
    db.pragma_update(None, "page_size", database.page_size)?;
    if database.load == Load::Migrations {
        db.execute_batch(lists::TENANT_SCHEMA)?;
    }
    Ok(db.execute_batch(lists::SCHEMA)?)
}

fn work(
    orders: &Orders,
    database: &'static Database,
    client: u32,
    dismissed: impl Fn() -> bool,
) -> Result<()> {
    let mut session = Session::new(orders, client)?;
    let mut workload = Workload::new(database, client, orders.seed, orders.round_start);
    let only_reads = client % THREADS == THREADS - 1;
    while !dismissed() {
        let plan = match client % THREADS {
            _ if orders.task == Task::Visit => workload.next_on_follower(),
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
        if let Some(built) =
            transaction.answer.committed.filter(|_| transaction.answer.effort.online_indexes > 0)
            && database.load == Load::Trees
        {
            session.run(Plan::check_of(built.version))?;
        }
        if orders.task == Task::Visit {
            thread::sleep(Duration::from_millis(20));
        }
        // Reads, or the instant refusals of an outage, would otherwise swamp the record.
        if only_reads || transaction.answer.outcome == Outcome::Failed {
            thread::sleep(Duration::from_millis(4));
        }
    }
    Ok(())
}
