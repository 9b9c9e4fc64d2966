//! The phases of a run: prepare the databases, run traffic on them, and check them.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Instant, SystemTime};

use anyhow::{anyhow, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::cost::{self, Process};
use crate::draw::Sizes;
use crate::tally::Tally;
use crate::worker::{DIED_ON_PURPOSE, Request, Survey, Worker, instant_of};
use crate::{Job, Report};

/// Runs jobs on worker processes.
pub struct Driver<'a> {
    /// Makes the command for a process that registers the VFS and calls [`crate::worker::serve`].
    pub worker: &'a (dyn Fn() -> anyhow::Result<Command> + Sync),
    /// The server-side processes whose CPU time is reported.
    pub servers: Vec<Process>,
}

/// What one driver counted. The runs of several machines can be merged and checked as one.
#[derive(Serialize, Deserialize)]
pub struct Run {
    pub(crate) job: Job,
    pub(crate) before: Vec<Survey>,
    pub(crate) tally: Tally,
    pub(crate) cpu_seconds: BTreeMap<String, f64>,
}

impl Run {
    /// Adds what another driver counted on the same databases at the same time.
    pub fn merge(&mut self, other: Self) -> anyhow::Result<()> {
        let start = |run: &Self| {
            let balances: Vec<_> = run.before.iter().map(|survey| survey.balance).collect();
            (run.job.scenario.clone(), run.job.duration, balances)
        };
        ensure!(
            start(self) == start(&other),
            "the runs did not start from the same state; give every driver the same options, \
             and a starting time that leaves all of them time to prepare"
        );
        self.job.processes += other.job.processes;
        self.job.rate = self.job.rate.zip(other.job.rate).map(|(ours, theirs)| ours + theirs);
        self.tally.add(other.tally);
        for (role, seconds) in other.cpu_seconds {
            *self.cpu_seconds.entry(role).or_default() += seconds;
        }
        Ok(())
    }
}

impl Driver<'_> {
    /// Loads the job's databases, except those that are there already.
    pub fn load(&self, job: &Job) -> anyhow::Result<()> {
        self.for_each_database::<Survey>(job, "loading", Request::Prepare).map(drop)
    }

    /// Loads what is missing, and runs the traffic: at once, or from a time that several drivers share.
    pub fn run(&self, job: &Job, at: Option<SystemTime>) -> anyhow::Result<Run> {
        job.kinds()?;
        let before: Vec<Survey> = self.for_each_database(job, "loading", Request::Prepare)?;
        let sizes: Vec<Sizes> = before.iter().map(|survey| survey.sizes).collect();

        let spawn = |_| self.spawn_traffic(job, &sizes, false);
        let mut workers = (0..job.processes).map(spawn).collect::<anyhow::Result<Vec<_>>>()?;
        workers.iter_mut().try_for_each(Worker::answer::<()>)?;
        if let Some(at) = at {
            let late = |_| anyhow!("the starting time passed during the preparations; choose a later one");
            thread::sleep(at.duration_since(SystemTime::now()).map_err(late)?);
        }
        let start = at.unwrap_or_else(SystemTime::now) + job.warmup;
        workers.iter_mut().try_for_each(|worker| worker.tell(&start))?;

        let _progress = progress("running", 0);
        let client = |worker: &Worker| Process { role: cost::CLIENT.into(), pid: Some(worker.child.id()) };
        let processes: Vec<_> = workers.iter().map(client).chain(self.servers.iter().cloned()).collect();
        let (companion, cpu_seconds) = thread::scope(|scope| {
            let from = instant_of(start);
            let cpu = scope.spawn(move || cost::cpu_during(&processes, from, from + job.duration));
            (self.accompany(job, &sizes, start), cpu.join().expect("reading CPU times does not panic"))
        });
        let mut tally = companion?;
        for worker in &mut workers {
            tally.add(worker.answer()?);
        }
        Ok(Run { job: job.clone(), before, tally, cpu_seconds })
    }

    /// Checks every invariant, from new processes with empty caches, and sums the run up.
    pub fn check(&self, mut run: Run) -> anyhow::Result<Report> {
        let checked: Vec<(Survey, Vec<String>)> =
            self.for_each_database(&run.job, "checking", Request::Check)?;
        let mut after = Vec::new();
        for (number, (survey, mut broken)) in checked.into_iter().enumerate() {
            let ledger = run.tally.ledgers.get(&number).copied().unwrap_or_default();
            let moved = survey.balance - run.before[number].balance;
            if !ledger.explains(moved) {
                broken.push(format!(
                    "commits of {:+} were acknowledged, but {moved:+} is there",
                    ledger.acknowledged
                ));
            }
            for complaint in broken {
                run.tally.violation(format!("database {number}: {complaint}"));
            }
            after.push(survey);
        }
        Report::new(run, &after)
    }

    fn spawn_traffic(&self, job: &Job, sizes: &[Sizes], as_companion: bool) -> anyhow::Result<Worker> {
        let mut worker = Worker::spawn((self.worker)()?, job)?;
        worker.tell(&Request::Run { sizes: sizes.to_vec(), as_companion })?;
        Ok(worker)
    }

    /// Runs the scenario's companion, if it has one, and replaces it whenever it dies on purpose.
    fn accompany(&self, job: &Job, sizes: &[Sizes], start: SystemTime) -> anyhow::Result<Tally> {
        while job.scenario()?.companion.is_some() && Instant::now() < instant_of(start) + job.duration {
            let mut worker = self.spawn_traffic(job, sizes, true)?;
            worker.answer::<()>()?;
            worker.tell(&start)?;
            let answer = worker.answer();
            if answer.is_ok() || worker.child.wait()?.code() != Some(DIED_ON_PURPOSE) {
                return answer;
            }
        }
        Ok(Tally::default())
    }

    /// Asks about every database, with one worker for each core, and returns the answers in order.
    fn for_each_database<T: DeserializeOwned + Send>(
        &self,
        job: &Job,
        doing: &'static str,
        request: fn(usize) -> Request,
    ) -> anyhow::Result<Vec<T>> {
        let progress = progress(doing, job.databases);
        let next = AtomicUsize::new(0);
        let take_turns = || -> anyhow::Result<Vec<(usize, T)>> {
            let mut worker = Worker::spawn((self.worker)()?, job)?;
            let numbers = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            let ask = |number| {
                worker.tell(&request(number))?;
                let answer = worker.answer()?;
                progress.inc(1);
                Ok((number, answer))
            };
            numbers.take_while(|&number| number < job.databases).map(ask).collect()
        };
        let width = thread::available_parallelism()?.get().min(job.databases);
        thread::scope(|scope| {
            let threads: Vec<_> = (0..width).map(|_| scope.spawn(take_turns)).collect();
            let mut answers = BTreeMap::new();
            for thread in threads {
                answers.extend(thread.join().expect("asking a worker does not panic")?);
            }
            Ok(answers.into_values().collect())
        })
    }
}

/// Shows on a terminal, and vanishes when it is dropped.
fn progress(doing: &'static str, databases: usize) -> ProgressBar {
    let template = if databases > 1 { "{msg} {bar:40} {pos}/{len} databases" } else { "{msg} {elapsed}" };
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let bar = ProgressBar::new(databases as u64).with_style(style).with_message(doing);
    bar.enable_steady_tick(std::time::Duration::from_secs(1));
    bar
}
