//! Doing one thing to many databases, and saying how each went.
//!
//! The output is the only record of how far a run has come, so every database that was begun gets its line. The first SIGINT or
//! SIGTERM only keeps more from being begun. A second ends the command, once it has named those that were under way.

use std::collections::{BTreeSet, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc;
use std::{fmt, process, thread};

use anyhow::{anyhow, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};

use crate::daemon::stop_signal;
use crate::output::{self, Format};

/// The context of an error after which the work may have been done. Its `ok` is null.
#[derive(Debug)]
pub struct UnknownOutcome;

impl fmt::Display for UnknownOutcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("it may have been saved, so look before you repeat it")
    }
}

/// What the work did to one database.
#[derive(Serialize, Deserialize)]
pub struct Done {
    pub words: String,
    pub rows: Rows,
}

impl From<String> for Done {
    fn from(words: String) -> Self {
        Self { words, rows: Rows::default() }
    }
}

/// The first rows that one database gave, as text.
#[derive(Default, Serialize, Deserialize)]
pub struct Rows {
    shown: Vec<Vec<Option<String>>>,
    bytes: usize,
    left_out: u64,
}

impl Rows {
    /// All databases' rows are held until the end, and a tenant's view can give any amount.
    const MOST_BYTES: usize = 64 << 10;

    pub fn push(&mut self, row: Vec<Option<String>>) {
        self.bytes = self.bytes.saturating_add(Self::line(&row).len() + 1);
        if self.bytes <= Self::MOST_BYTES { self.shown.push(row) } else { self.left_out += 1 }
    }

    /// A row as SQLite's shell shows it.
    pub fn line(row: &[Option<String>]) -> String {
        Vec::from_iter(row.iter().map(|value| value.as_deref().unwrap_or_default())).join("|")
    }
}

#[derive(clap::Args)]
pub struct Each {
    /// How many databases to work on at once
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    jobs: u8,
    #[command(flatten)]
    format: Format,
}

enum Event {
    Ended(String, anyhow::Result<Done>),
    Interrupted,
}

impl Each {
    /// Does all of the work, in order, though some of it fails, and fails then.
    pub fn run<T: Send, D: Into<Done>>(
        &self,
        all: Vec<(String, T)>,
        work: impl Fn(&str, T) -> anyhow::Result<D> + Sync,
    ) -> anyhow::Result<()> {
        let (sender, events) = mpsc::channel();
        forward_signals(sender.clone())?;
        let (mut report, mut waiting) = (Report::new(&self.format, all.len()), VecDeque::from(all));
        let (mut running, mut is_interrupted) = (BTreeSet::new(), false);
        thread::scope(|scope| {
            loop {
                while running.len() < self.jobs.into()
                    && let Some((name, item)) = waiting.pop_front_if(|_| !is_interrupted)
                {
                    let (sender, work) = (sender.clone(), &work);
                    running.insert(name.clone());
                    scope.spawn(move || {
                        let outcome = catch_unwind(AssertUnwindSafe(|| work(&name, item).map(Into::into)));
                        let bug = |_| Err(anyhow!("it met a bug").context(UnknownOutcome));
                        _ = sender.send(Event::Ended(name, outcome.unwrap_or_else(bug)));
                    });
                }
                if running.is_empty() {
                    return report.end(waiting.iter().map(|(name, _)| name));
                }
                match events.recv()? {
                    Event::Ended(name, outcome) => {
                        running.remove(&name);
                        report.add(&name, outcome);
                    }
                    Event::Interrupted if !is_interrupted => {
                        let names = Vec::from_iter(running.iter().cloned()).join(", ");
                        let notice = format!("stopping after {names}; interrupt again to abandon those");
                        report.bar.suspend(|| output::complain(notice));
                        is_interrupted = true;
                    }
                    Event::Interrupted => {
                        let abandoned = || Err(anyhow!("it was abandoned").context(UnknownOutcome));
                        running.iter().for_each(|name| report.add(name, abandoned()));
                        report.end(waiting.iter().map(|(name, _)| name)).unwrap_or_else(output::complain);
                        // Returning would wait for the threads.
                        process::exit(1);
                    }
                }
            }
        })
    }
}

/// Turns SIGINT and SIGTERM into events. SIGHUP is ignored: half a migration is worse than one that nobody watches.
fn forward_signals(events: mpsc::Sender<Event>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    // A signal stays caught once it has been listened for.
    let (mut stop, _) =
        runtime.block_on(async { anyhow::Ok((stop_signal()?, signal(SignalKind::hangup())?)) })?;
    thread::spawn(move || -> anyhow::Result<()> {
        let _context = runtime.enter();
        loop {
            runtime.block_on(stop);
            stop = stop_signal()?;
            events.send(Event::Interrupted)?;
        }
    });
    Ok(())
}

/// What has been said of the databases so far.
struct Report<'a> {
    format: &'a Format,
    count: usize,
    bar: ProgressBar,
    entries: Vec<Value>,
    failed: usize,
}

impl<'a> Report<'a> {
    fn new(format: &'a Format, count: usize) -> Self {
        let style = ProgressStyle::with_template("{bar:40} {pos}/{len} databases, {eta} left");
        let bar = ProgressBar::new(count as u64).with_style(style.expect("the template is valid"));
        Self { format, count, bar, entries: Vec::new(), failed: 0 }
    }

    fn add(&mut self, name: &str, outcome: anyhow::Result<Done>) {
        let is_ok = outcome.is_ok();
        let is_known = !outcome.as_ref().is_err_and(|error| error.is::<UnknownOutcome>());
        let Done { mut words, rows } = outcome.unwrap_or_else(|error| format!("failed: {error:#}").into());
        if rows.left_out > 0 {
            words += &format!("; its last {} rows are not shown", rows.left_out);
        }
        let line = output::harmless(&format!("{name}: {words}"));
        self.bar.suspend(|| {
            if self.format.json {
                return output::complain(line);
            }
            let rows = rows.shown.iter().map(|row| format!("  {}", output::harmless(&Rows::line(row))));
            // The work goes on if nobody reads.
            [line].into_iter().chain(rows).for_each(|line| _ = output::print(line));
        });
        if self.format.json {
            let mut entry = json!({"name": name, "ok": is_known.then_some(is_ok), "outcome": words});
            if !rows.shown.is_empty() {
                entry["rows"] = json!(rows.shown);
            }
            self.entries.push(entry);
        }
        self.failed += usize::from(!is_ok);
        self.bar.inc(1);
    }

    fn end<'n>(mut self, not_begun: impl Iterator<Item = &'n String>) -> anyhow::Result<()> {
        self.bar.finish_and_clear();
        let not_begun = Vec::from_iter(not_begun);
        if self.format.json {
            let entry = |name| json!({"name": name, "ok": false, "outcome": "not begun"});
            self.entries.extend(not_begun.iter().map(entry));
            self.entries.sort_by(|left, right| left["name"].as_str().cmp(&right["name"].as_str()));
            self.format.rows(self.entries)?;
        }
        let (failed, all) = (self.failed, output::databases(self.count));
        if let Some(first) = not_begun.first() {
            let rest = not_begun.len();
            bail!(
                "it was interrupted: {failed} of {all} failed, and the {rest} from {first} on were not begun"
            );
        }
        ensure!(failed == 0, "{failed} of {all} failed");
        if self.format.json { Ok(()) } else { output::print(format!("Done with {all}.")) }
    }
}
