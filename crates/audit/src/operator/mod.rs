//! Runs `pagefold` commands beside the clients and the faults, as an operator would, and records what they say.

mod feed;
mod migrations;
mod moves;
pub mod region;

use std::ops::Range;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use fastrand::Rng;
use rustix::process::Signal;
use serde_json::Value;

use crate::cluster::{Cluster, wait_until};
use crate::feature::Feature;
use crate::record::{Event, Exit, Micros, Recorder, now};

/// A move takes a second or two, so several go on at once.
const DATABASES_PER_MOVER: usize = 6;

/// Some jobs that go on until they are dismissed, each in a thread.
pub struct Operator {
    folder: PathBuf,
    rng: Rng,
    dismissed: Arc<AtomicBool>,
    jobs: Vec<JoinHandle<Result<()>>>,
}

/// What one job works with.
struct Job {
    cluster: Cluster,
    /// The round's output folder.
    folder: PathBuf,
    recorder: Recorder,
    rng: Rng,
    dismissed: Arc<AtomicBool>,
}

impl Operator {
    /// One with no jobs yet. `folder` is the round's output folder.
    pub fn new(folder: &Path, seed: u64) -> Self {
        Self { folder: folder.into(), rng: Rng::with_seed(seed), dismissed: Arc::default(), jobs: Vec::new() }
    }

    /// Starts the jobs that these features take.
    pub fn start(
        &mut self,
        cluster: &Cluster,
        features: &[Feature],
        databases: &[&'static str],
    ) -> Result<()> {
        for feature in [Feature::Moves, Feature::Cells].into_iter().filter(|it| features.contains(it)) {
            for share in databases.chunks(DATABASES_PER_MOVER).map(<[_]>::to_vec) {
                self.spawn("moves", cluster, move |job| moves::keep_moving(job, &share, feature))?;
            }
        }
        if features.contains(&Feature::Purges) {
            let databases = databases.to_vec();
            self.spawn("purges", cluster, move |job| keep_purging(job, &databases))?;
        }
        if features.contains(&Feature::Migrations) {
            self.spawn("migrations", cluster, migrations::keep_migrating)?;
        }
        if features.contains(&Feature::Feed) {
            for feed in feed::Feed::all(databases) {
                self.spawn(&format!("feed-{}", feed.name), cluster, move |job| feed.keep_reading(job))?;
            }
        }
        Ok(())
    }

    fn spawn(
        &mut self,
        name: &str,
        cluster: &Cluster,
        work: impl FnOnce(&mut Job) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let mut job = Job {
            cluster: cluster.handle(),
            folder: self.folder.clone(),
            recorder: Recorder::create(&self.folder.join("record"), &format!("{name}-{}", now()))?,
            rng: self.rng.fork(),
            dismissed: self.dismissed.clone(),
        };
        let context = format!("in the job `{name}`");
        self.jobs.push(thread::spawn(move || work(&mut job).context(context)));
        Ok(())
    }

    /// Lets every job finish what it has begun. New ones can be started afterwards.
    pub fn dismiss(&mut self) -> Result<()> {
        std::mem::take(&mut self.dismissed).store(true, Ordering::Relaxed);
        let results = Vec::from_iter(self.jobs.drain(..).map(|job| job.join().expect("a job panicked")));
        results.into_iter().collect()
    }
}

impl Job {
    /// Waits for some of these milliseconds, and says whether to go on.
    fn rest(&mut self, milliseconds: Range<u64>) -> bool {
        let length = Duration::from_millis(self.rng.u64(milliseconds));
        !wait_until(length, || self.dismissed.load(Ordering::Relaxed))
    }
}

/// A purge fails if a server does not answer. Either way it must spare every kept version, which the clients read.
fn keep_purging(job: &mut Job, databases: &[&str]) -> Result<()> {
    while job.rest(200..2000) {
        let (name, start) =
            (job.cluster.name(job.rng.choice(databases).context("there is no database")?), now());
        if job.cluster.command(&["gc", &name, "--purge"]).is_ok() {
            job.recorder.write(&Event::Purge(start, now()))?;
        }
    }
    Ok(())
}

fn exit(status: ExitStatus, complaints: &[u8]) -> Exit {
    match status.signal() {
        _ if status.success() => Exit::Succeeded,
        Some(signal) if signal == Signal::KILL.as_raw() => Exit::Killed,
        _ => Exit::Failed(format!("{status}: {}", String::from_utf8_lossy(complaints))),
    }
}

/// A time in a command's JSON.
fn time(value: &Value) -> Option<Micros> {
    Some(value.as_str()?.parse::<jiff::Timestamp>().ok()?.as_microsecond())
}
