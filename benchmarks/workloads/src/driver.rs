//! The phases of a run: prepare the databases, run traffic on them, and check them.

use std::collections::BTreeMap;
use std::process::Command;
use std::str::FromStr;
use std::sync::Mutex;
use std::thread;
use std::time::{Instant, SystemTime};

use anyhow::{Context, anyhow, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use serde::de::DeserializeOwned;

use crate::cost::{self, Process};
use crate::draw::Sizes;
use crate::record::Run;
use crate::tally::Tally;
use crate::traffic::Role;
use crate::worker::{DIED_ON_PURPOSE, Request, Worker, instant_of};
use crate::{Engine, Job, Record};

/// Runs jobs on worker processes.
pub struct Driver<'a> {
    /// Makes the command for a process that registers the VFS and calls [`crate::worker::serve`].
    pub worker: &'a (dyn Fn() -> anyhow::Result<Command> + Sync),
    /// The server-side processes whose CPU time is reported.
    pub servers: Vec<Process>,
}

/// One of several drivers' share of the databases, written as `3/10` for the third of ten.
#[derive(Clone, Copy)]
pub struct Part {
    place: usize,
    of: usize,
}

impl Part {
    /// Every database.
    pub const ALL: Self = Self { place: 1, of: 1 };

    /// The numbers of the job's databases that are in this share.
    pub fn numbers(self, job: &Job) -> impl Iterator<Item = usize> + use<> {
        (self.place - 1..job.databases).step_by(self.of)
    }
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (place, of) = text.split_once('/').context("write it as 3/10")?;
        let part = Self { place: place.parse()?, of: of.parse()? };
        ensure!((1..=part.of).contains(&part.place), "the parts are numbered from 1 to {of}");
        Ok(part)
    }
}

impl Driver<'_> {
    /// Loads those of the databases that are not there already, and records how each begins.
    pub fn load(&self, record: &mut Record, part: Part) -> anyhow::Result<()> {
        record.job.kinds()?;
        record.before =
            self.ask_about(&record.job, part.numbers(&record.job), "loading", Request::Prepare)?;
        Ok(())
    }

    /// Runs the traffic: at once, or from a time that several drivers share.
    pub fn run(&self, record: &mut Record, at: Option<SystemTime>) -> anyhow::Result<()> {
        let job = &record.job;
        let used = Part::ALL.numbers(job).filter(|_| job.processes > 0);
        let sizes: Vec<Sizes> =
            match job.scenario()?.sizes.filter(|_| job.from.is_none() && job.engine == Engine::Pagefold) {
                Some(sizes) => used.map(|number| sizes(job.mb_of(number), job.keys)).collect(),
                None => self.ask_about(job, used, "opening", Request::Sizes)?.into_values().collect(),
            };

        let spawn = |place| self.spawn_traffic(job, &sizes, Role::Application(place));
        let mut workers = (0..job.processes).map(spawn).collect::<anyhow::Result<Vec<_>>>()?;
        if job.past_reads.is_some() {
            workers.push(self.spawn_traffic(job, &sizes, Role::ReaderOfThePast)?);
        }
        workers.iter_mut().try_for_each(Worker::answer::<()>)?;
        if let Some(at) = at {
            let late = |_| anyhow!("the starting time passed during the preparations; choose a later one");
            thread::sleep(at.duration_since(SystemTime::now()).map_err(late)?);
        }
        let start = at.unwrap_or_else(SystemTime::now) + job.warmup;
        workers.iter_mut().try_for_each(|worker| worker.tell(&start))?;

        let _progress = progress("running", 0);
        let client = |worker: &Worker| Process {
            role: cost::CLIENT.into(),
            pid: Some(worker.child.id()),
            forks: false,
        };
        let processes: Vec<_> =
            workers[..job.processes].iter().map(client).chain(self.servers.iter().cloned()).collect();
        let (companions, sizes) = (job.companions()?.len(), &sizes);
        let (accompanied, cpu_seconds) = thread::scope(|scope| {
            let from = instant_of(start);
            let cpu = scope.spawn(move || cost::cpu_during(&processes, from, from + job.duration));
            let spawn = |place| scope.spawn(move || self.accompany(job, sizes, place, start));
            let threads: Vec<_> = (0..companions).map(spawn).collect();
            let tallies: Vec<_> =
                threads.into_iter().map(|it| it.join().expect("waiting does not panic")).collect();
            (tallies, cpu.join().expect("reading CPU times does not panic"))
        });
        let mut tally = Tally::default();
        for companion in accompanied {
            tally.add(companion?);
        }
        for worker in &mut workers {
            tally.add(worker.answer()?);
        }
        // That closes their input. A build that counts for profile-guided optimization saves nothing if it is killed.
        workers.iter_mut().try_for_each(|worker| worker.child.wait().map(drop))?;
        tally.ids.check_order(job.ids).into_iter().for_each(|complaint| tally.violation(complaint));
        tally.ids.forget_order();
        record.quiet_from =
            record.quiet_from.max((!workers.is_empty() || companions > 0).then(SystemTime::now));
        record.runs.push(Run { job: job.clone(), start, tally, cpu_seconds });
        Ok(())
    }

    /// Checks every invariant of the databases that are yet to be checked, from processes with empty caches.
    pub fn check(&self, record: &mut Record, part: Part) -> anyhow::Result<()> {
        let unchecked = part.numbers(&record.job).filter(|number| !record.after.contains_key(number));
        let began = SystemTime::now();
        let checked = self.ask_about(&record.job, unchecked, "checking", Request::Check)?;
        record.checked_from.extend(checked.keys().map(|number| (*number, began)));
        record.after.extend(checked);
        Ok(())
    }

    fn spawn_traffic(&self, job: &Job, sizes: &[Sizes], role: Role) -> anyhow::Result<Worker> {
        let mut command = (self.worker)()?;
        if let Role::ReaderOfThePast = role {
            command.env("PAGEFOLD_CACHE", "16KB");
        }
        let mut worker = Worker::spawn(command, job)?;
        worker.tell(&Request::Run { sizes: sizes.to_vec(), role })?;
        Ok(worker)
    }

    /// Runs one of the job's companions, and replaces it whenever it dies on purpose.
    fn accompany(
        &self,
        job: &Job,
        sizes: &[Sizes],
        place: usize,
        start: SystemTime,
    ) -> anyhow::Result<Tally> {
        while Instant::now() < instant_of(start) + job.duration {
            let mut worker = self.spawn_traffic(job, sizes, Role::Companion(place))?;
            worker.answer::<()>()?;
            worker.tell(&start)?;
            let answer = worker.answer();
            if answer.is_ok() || worker.child.wait()?.code() != Some(DIED_ON_PURPOSE) {
                return answer;
            }
        }
        Ok(Tally::default())
    }

    /// Asks about each of these databases, with one worker for each core, or more if it takes only round trips.
    fn ask_about<T: DeserializeOwned + Send>(
        &self,
        job: &Job,
        numbers: impl Iterator<Item = usize>,
        doing: &'static str,
        request: fn(usize) -> Request,
    ) -> anyhow::Result<BTreeMap<usize, T>> {
        let numbers: Vec<_> = numbers.collect();
        let progress = progress(doing, numbers.len());
        let least = if matches!(request(0), Request::Sizes(_)) { 16 } else { 1 };
        let width = thread::available_parallelism()?.get().max(least).min(numbers.len());
        let waiting = Mutex::new(numbers.into_iter());
        let take_turns = || -> anyhow::Result<Vec<(usize, T)>> {
            let mut worker = Worker::spawn((self.worker)()?, job)?;
            let ask = |number| {
                worker.tell(&request(number))?;
                let answer = worker.answer()?;
                progress.inc(1);
                Ok((number, answer))
            };
            std::iter::from_fn(|| waiting.lock().expect("no holder panics").next()).map(ask).collect()
        };
        thread::scope(|scope| {
            let threads: Vec<_> = (0..width).map(|_| scope.spawn(take_turns)).collect();
            let mut answers = BTreeMap::new();
            for thread in threads {
                answers.extend(thread.join().expect("asking a worker does not panic")?);
            }
            Ok(answers)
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
