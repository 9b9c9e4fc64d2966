//! Starts client processes, replaces those that are killed, and notices those that crash or hang.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Result, bail};
use rustix::process::Signal;

use super::{Orders, Subject, Task};
use crate::cluster::{Cluster, Node, wait_until};
use crate::record::{Micros, SECOND, now};

/// A client that takes longer than this over one transaction on a healthy cluster has hung.
const HUNG: Duration = Duration::from_secs(120);

/// The processes of the second region are numbered from here, and those of the first stay below it.
const SECOND_REGION_PROCESSES: u32 = 60_000;

struct Client {
    process: Child,
    orders: Orders,
}

impl Drop for Client {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

pub struct Pool {
    /// The orders of the last client started.
    orders: Orders,
    environment: Vec<(&'static str, String)>,
    workers: Vec<Client>,
    /// For each database, the start of the latest write that was acknowledged.
    last_writes: BTreeMap<Subject, Arc<AtomicI64>>,
}

impl Pool {
    pub fn new(cluster: &Cluster, record: &std::path::Path, seed: u64) -> Self {
        let orders = Orders {
            task: Task::Create,
            process: 0,
            database: Subject::Lists(0),
            region: cluster.region,
            rank: 0,
            prefix: cluster.name(""),
            extension: cluster.extension(),
            record: record.into(),
            seed,
            round_start: now(),
        };
        Self { orders, environment: cluster.environment(), workers: Vec::new(), last_writes: BTreeMap::new() }
    }

    /// An empty pool for the second region.
    pub fn for_follower(&self, follower: &Cluster) -> Self {
        let orders =
            Orders { region: follower.region, process: SECOND_REGION_PROCESSES, ..self.orders.clone() };
        Self {
            orders,
            environment: follower.environment(),
            workers: Vec::new(),
            last_writes: BTreeMap::new(),
        }
    }

    fn spawn(&mut self, task: Task, database: Subject, rank: usize) -> Result<Client> {
        self.orders =
            Orders { task, database, rank, process: self.orders.process + 1, ..self.orders.clone() };
        let mut process = Command::new(env::current_exe()?)
            .args(["client", &serde_json::to_string(&self.orders)?])
            .envs(self.environment.clone())
            .env("PAGEFOLD_CACHE", self.orders.cache())
            .envs(self.orders.timeout().map(|timeout| ("PAGEFOLD_TIMEOUT", format!("{}s", timeout / SECOND))))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::create(self.orders.log())?)
            .spawn()?;
        let (output, last_write) =
            (process.stdout.take(), self.last_writes.entry(database).or_default().clone());
        thread::spawn(move || {
            for line in
                output.into_iter().flat_map(|output| BufReader::new(output).lines().map_while(Result::ok))
            {
                last_write.fetch_max(line.parse().unwrap_or_default(), Ordering::Relaxed);
            }
        });
        Ok(Client { process, orders: self.orders.clone() })
    }

    /// Runs a task on each of these databases, to its end.
    fn run_on_each(&mut self, task: Task, databases: &[Subject]) -> Result<()> {
        finish_all(databases.iter().map(|&database| self.spawn(task, database, 0)).collect::<Result<_>>()?)
    }

    pub fn create(&mut self, databases: &[Subject]) -> Result<()> {
        self.run_on_each(Task::Create, databases)
    }

    /// Spreads so many workers over these databases.
    pub fn start_workers(&mut self, databases: &[Subject], workers: usize) -> Result<()> {
        for worker in 0..workers {
            let client =
                self.spawn(Task::Work, databases[worker % databases.len()], worker / databases.len())?;
            self.workers.push(client);
        }
        Ok(())
    }

    /// Starts a process that mostly reads a database, as on a follower.
    pub fn start_visitor(&mut self, database: Subject) -> Result<()> {
        let client = self.spawn(Task::Visit, database, 0)?;
        self.workers.push(client);
        Ok(())
    }

    /// Has every database read for the last time, by new processes.
    pub fn survey(&mut self) -> Result<()> {
        self.run_on_each(Task::Survey, &Vec::from_iter(self.last_writes.keys().copied()))
    }

    /// The names of the databases that have been created.
    pub fn databases(&self) -> impl Iterator<Item = &'static str> {
        self.last_writes.keys().map(|database| database.name())
    }

    /// The names of those that keep lists.
    pub fn list_databases(&self) -> Vec<&'static str> {
        let lists = self.last_writes.keys().filter(|database| matches!(database, Subject::Lists(_)));
        lists.map(|database| database.name()).collect()
    }

    /// Replaces the workers that have been killed. Any other end is an error.
    pub fn replace_killed(&mut self) -> Result<()> {
        for worker in 0..self.workers.len() {
            match self.workers[worker].process.try_wait()? {
                None => {}
                Some(status) if status.signal() == Some(Signal::KILL.as_raw()) => {
                    let Orders { task, database, rank, .. } = self.workers[worker].orders;
                    self.workers[worker] = self.spawn(task, database, rank)?;
                }
                Some(_) => self.workers.remove(worker).finish()?,
            }
        }
        Ok(())
    }

    /// Lets each worker end its transaction and leave.
    pub fn dismiss_workers(&mut self) -> Result<()> {
        let mut workers = std::mem::take(&mut self.workers);
        workers.iter_mut().for_each(|worker| drop(worker.process.stdin.take()));
        finish_all(workers)
    }

    pub fn nodes(&self) -> Vec<Node> {
        let node = |worker: &Client| Node {
            name: worker.name(),
            role: "client".into(),
            pid: Some(worker.process.id()),
            data: Default::default(),
            address: None,
        };
        self.workers.iter().map(node).collect()
    }

    /// The databases that have acknowledged no write begun after `moment`.
    pub fn idle_since(&self, moment: Micros) -> Vec<&'static str> {
        let idle = self.last_writes.iter().filter(|(_, last)| last.load(Ordering::Relaxed) < moment);
        idle.map(|(database, _)| database.name()).collect()
    }
}

/// Lets every client finish, even after one has failed.
fn finish_all(mut clients: Vec<Client>) -> Result<()> {
    let results: Vec<_> = clients.iter_mut().map(Client::finish).collect();
    results.into_iter().collect()
}

impl Client {
    fn name(&self) -> String {
        format!("{}-{}", self.orders.database.name(), self.orders.process)
    }

    fn finish(&mut self) -> Result<()> {
        let name = format!("the client process {} ({:?})", self.name(), self.orders.task);
        if !wait_until(HUNG, || !matches!(self.process.try_wait(), Ok(None))) {
            bail!("{name} hangs");
        }
        let status = self.process.wait()?;
        if !status.success() {
            bail!("{name} ended with {status}; see {}", self.orders.log().display());
        }
        Ok(())
    }
}
