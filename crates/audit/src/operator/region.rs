//! Keeps a second region following the first, gives it faults of its own, and promotes it.

use std::fs::{self, File};
use std::io::BufReader;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rustix::process::Signal;
use serde_json::Value;

use super::{Job, Operator, exit, time};
use crate::cluster::{Cluster, TIMEOUT, wait_until};
use crate::record::{CaughtUp, Event, Exit, Promotion, Region, now, read_lines};

/// A cluster that follows another.
pub struct Follower {
    pub cluster: Cluster,
    operator: Operator,
    /// The time up to which `follow` last said that it had everything.
    through: Arc<AtomicI64>,
}

impl Follower {
    /// Starts `follow`, and waits for its first copy. `folder` is the round's output folder.
    pub fn start(mut cluster: Cluster, source: &Cluster, folder: &Path, seed: u64) -> Result<Self> {
        cluster.region = Region::Second;
        let mut follower = Self { cluster, operator: Operator::new(folder, seed), through: Arc::default() };
        let (source, through) = (source.url().to_owned(), follower.through.clone());
        follower
            .operator
            .spawn("follow", &follower.cluster, move |job| keep_following(job, &source, &through))?;
        follower.operator.spawn("follower-faults", &follower.cluster, keep_disturbing)?;
        follower.catch_up()?;
        Ok(follower)
    }

    /// Waits until it has all that has been committed so far.
    pub fn catch_up(&self) -> Result<()> {
        let present = jiff::Timestamp::now().as_microsecond();
        let has_caught_up = wait_until(TIMEOUT, || self.through.load(Ordering::Relaxed) >= present);
        ensure!(has_caught_up, "the follower does not catch up");
        Ok(())
    }

    /// Ends `follow`, and the follower's own faults.
    pub fn stop_following(&mut self) -> Result<()> {
        self.operator.dismiss()
    }

    /// Kills `promote` at later and later moments, and then runs it until it succeeds.
    pub fn promote(&self, source_is_down: bool, rng: &mut Rng) -> Result<Promotion> {
        let arguments = &["promote", "--json", "--source-is-down", "--accept-two-histories"]
            [..if source_is_down { 4 } else { 2 }];
        let mut promotion =
            Promotion { source_was_down: source_is_down, start: now(), ..Promotion::default() };
        for longest in [100, 500, 1500] {
            let mut run =
                self.cluster.interruptible(arguments).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
            thread::sleep(Duration::from_millis(rng.u64(..longest)));
            run.kill()?;
            run.wait()?;
        }
        let mut said = Ok(String::new());
        wait_until(TIMEOUT, || {
            said = self.cluster.command(arguments);
            said.is_ok()
        });
        for row in serde_json::from_str::<Vec<Value>>(&said?)? {
            let read =
                || Some((row["name"].as_str()?, row["version"].as_u64()?, time(&row["whole_through"])?));
            let (name, version, whole_through) =
                read().with_context(|| format!("`promote` printed {row}"))?;
            promotion.versions.insert(name.into(), version);
            promotion.whole_through.insert(name.into(), whole_through);
        }
        Ok(Promotion { end: now(), ..promotion })
    }
}

/// Runs `follow` as a service would, and kills it now and then.
fn keep_following(job: &mut Job, source: &str, through: &AtomicI64) -> Result<()> {
    let log = job.folder.join("follow.log");
    while job.rest(0..1000) {
        let mut command = job.cluster.interruptible(&["follow", "--json", "--from", source]);
        let mut process = command.stdout(Stdio::piped()).stderr(File::create(&log)?).spawn()?;
        let output = BufReader::new(process.stdout.take().context("it has no output")?);
        let Job { recorder, rng, dismissed, .. } = job;
        let note = |line: Value| {
            let Some(time) = time(&line["through"]) else { return Ok(()) };
            through.store(time, Ordering::Relaxed);
            recorder.write(&Event::CaughtUp(CaughtUp { through: time, said: now() }))
        };
        thread::scope(|scope| {
            let reader = scope.spawn(|| read_lines(output, note));
            let life = Duration::from_millis(rng.u64(..30_000));
            wait_until(life, || reader.is_finished() || dismissed.load(Ordering::Relaxed));
            process.kill()?;
            reader.join().expect("the reader of `follow` panicked")
        })?;
        if let Exit::Failed(words) = exit(process.wait()?, &fs::read(&log)?)
            && !words.contains("has been promoted")
        {
            job.recorder.write(&Event::Trouble(format!("`follow` gave up: {words}")))?;
        }
    }
    Ok(())
}

/// Kills or pauses one server or etcd member at a time. That is too brief to excuse any error.
fn keep_disturbing(job: &mut Job) -> Result<()> {
    while job.rest(3000..8000) {
        if job.cluster.command(&["status"]).is_err() {
            continue;
        }
        let Some(node) = job.rng.choice(job.cluster.nodes()) else { continue };
        job.recorder.write(&Event::FollowerFault(now(), node.name.clone()))?;
        if job.rng.bool() {
            node.signal(Signal::KILL);
        } else {
            node.signal(Signal::STOP);
            job.rest(200..3000);
            node.signal(Signal::CONT);
        }
    }
    Ok(())
}
