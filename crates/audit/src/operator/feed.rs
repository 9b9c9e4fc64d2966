//! Reads `pagefold changes`, and kills, stops and pauses it.

use std::fs::{self, File};
use std::io::BufReader;
use std::process::{Child, Stdio};
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::{Job, exit, time};
use crate::client::{DATABASES, TENANTS, padding};
use crate::cluster::{TIMEOUT, wait_until};
use crate::record::{Event, Exit, FeedLine, FeedRow, FeedRun, Stamp, now, read_lines};

/// One consumer, with a cursor of its own.
pub(super) struct Feed {
    pub name: &'static str,
    pattern: &'static str,
    databases: Vec<String>,
    /// Whether its cursor can expire during a round.
    has_window: bool,
}

impl Feed {
    /// The feeds of a round with these databases.
    pub fn all(databases: &[&str]) -> Vec<Self> {
        let feeds = ["wide", "brief", "trees", TENANTS].map(|pattern| {
            let name = pattern.trim_end_matches('?');
            let matched =
                DATABASES.iter().filter(|db| db.name.starts_with(name) && databases.contains(&db.name));
            let has_window = matched.clone().any(|db| db.window.is_some());
            Self { name, pattern, databases: matched.map(|db| db.name.into()).collect(), has_window }
        });
        feeds.into_iter().filter(|feed| !feed.databases.is_empty()).collect()
    }

    /// Follows until it is dismissed, and then reads on to the heads.
    pub fn keep_reading(&self, job: &mut Job) -> Result<()> {
        while job.rest(0..500) {
            self.run(job, true)?;
        }
        self.run(job, false)
    }

    fn run(&self, job: &mut Job, follows: bool) -> Result<()> {
        let run = FeedRun {
            databases: self.databases.clone(),
            region: job.cluster.region,
            start: now(),
            ..FeedRun::default()
        };
        job.recorder.write(&Event::FeedRun(run))?;
        let log = job.folder.join(format!("feed-{}.log", self.name));
        let mut process = self.start(job, follows, File::create(&log)?)?;
        let output = BufReader::new(process.stdout.take().context("it has no output")?);
        let Job { cluster, recorder, rng, dismissed, .. } = job;
        let prefix = cluster.name("");
        let signal = |signal| _ = kill_process(Pid::from_child(&process), signal);
        let (read, was_told, hangs) = thread::scope(|scope| {
            let reader = scope.spawn(|| {
                read_lines(output, |json: Value| {
                    let line = line(&json, &prefix)
                        .with_context(|| format!("it printed {:.500}", json.to_string()))?;
                    recorder.write(&Event::FeedLine(line))
                })
            });
            let is_over = || reader.is_finished() || dismissed.load(Ordering::Relaxed);
            while follows && !wait_until(Duration::from_millis(rng.u64(..8000)), is_over) && rng.u8(..3) == 0
            {
                // At times this outlasts a short window.
                signal(Signal::STOP);
                wait_until(
                    Duration::from_millis(rng.u64(..if self.has_window { 25_000 } else { 4000 })),
                    is_over,
                );
                signal(Signal::CONT);
            }
            let is_told = follows && !reader.is_finished();
            if is_told {
                signal(if rng.bool() { Signal::KILL } else { Signal::TERM });
            }
            let hangs = !wait_until(TIMEOUT, || reader.is_finished());
            if hangs {
                signal(Signal::KILL);
            }
            (reader.join().expect("a feed's reader panicked"), is_told, hangs)
        });
        let status = process.wait()?;
        let exit = match exit(status, &fs::read(log)?) {
            _ if hangs => Exit::Failed("it hangs".into()),
            Exit::Killed => Exit::Killed,
            _ if was_told && status.code() != Some(1) => Exit::Stopped,
            Exit::Succeeded if follows => Exit::Failed("it ended though it was to follow".into()),
            exit => exit,
        };
        recorder.write(&Event::FeedExit(exit)).and(read)
    }

    fn start(&self, job: &Job, follows: bool, log: File) -> Result<Child> {
        let mut command = job.cluster.interruptible(&["changes", "--json", &job.cluster.name(self.pattern)]);
        command.arg("--cursor").arg(job.folder.join(format!("feed-{}.cursor", self.name)));
        command
            .arg(if self.has_window { "--snapshot" } else { "--from=0" })
            .args(follows.then_some("--follow"));
        Ok(command.stdout(Stdio::piped()).stderr(log).spawn()?)
    }
}

fn line(json: &Value, prefix: &str) -> Option<FeedLine> {
    let change = |change: &Value| {
        let rows = [&change["before"], &change["after"]].map(|json| (!json.is_null()).then(|| row(json)));
        Some((format!("{} {}", change["table"].as_str()?, change["key"]), rows))
    };
    let changes = json["changes"].as_array()?;
    let line = FeedLine {
        database: json["database"].as_str()?.strip_prefix(prefix)?.into(),
        stamp: Stamp { version: json["version"].as_u64()?, time: time(&json["time"])? },
        snapshot: json["snapshot"].as_str().map(str::to_owned),
        follows_loss: !json["lost"].is_null(),
        changes: changes.iter().map(change).collect::<Option<_>>()?,
    };
    // A commit gives its net change, so it names no row twice.
    (line.changes.len() == changes.len()).then_some(line)
}

fn row(json: &Value) -> FeedRow {
    let words = json["elements"].as_str().unwrap_or_default().split(' ');
    let elements: Vec<_> = words.filter_map(|word| word.parse().ok()).collect();
    let pad = const_hex::decode(json["pad"]["blob"].as_str().unwrap_or_default()).ok();
    let pad = pad.filter(|pad| *pad == padding(elements.last().copied().unwrap_or_default(), pad.len()));
    FeedRow { key: json["key"].as_u64().unwrap_or_default(), elements, pad: pad.map(|pad| pad.len()) }
}
