//! Doing one thing to many databases, and saying how each went.
//!
//! The output is the only record of how far a run has come, so every database that was begun gets its line. The first SIGINT or
//! SIGTERM only keeps more from being begun. A second ends the command, once it has named those that were under way.

use std::collections::{BTreeSet, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc;
use std::{fmt, process, thread};

use anyhow::{anyhow, bail, ensure};
use indicatif::ProgressBar;
use pagefold_client::Admin;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::signal::unix::SignalKind;

use crate::daemon::on_stop_signals;
use crate::output::{self, Format};
use crate::pattern::Pattern;
use crate::survey;

const JOBS: u8 = 4;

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
    pub was_done_already: bool,
}

impl Done {
    pub fn already() -> Self {
        Self { was_done_already: true, ..String::from("done already").into() }
    }
}

/// How many databases have had each outcome.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub done: usize,
    pub already: usize,
    pub failed: usize,
}

impl From<String> for Done {
    fn from(words: String) -> Self {
        Self { words, rows: Rows::default(), was_done_already: false }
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

    pub fn extend(&mut self, more: Self) {
        more.shown.into_iter().for_each(|row| self.push(row));
        self.left_out += more.left_out;
    }

    /// A row as SQLite's shell shows it.
    pub fn line(row: &[Option<String>]) -> String {
        Vec::from_iter(row.iter().map(|value| value.as_deref().unwrap_or_default())).join("|")
    }
}

#[derive(clap::Args)]
pub struct Each {
    /// How many databases to work on at once [default: 4 for `import` and `sql`, otherwise 16]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    jobs: Option<u8>,
    #[command(flatten)]
    pub format: Format,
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
        self.run_after(Vec::new(), all, work, |_| None)
    }

    /// Does light work on the databases that match. For a plain name, its words become one sentence.
    pub fn run_on(
        self,
        admin: &Admin,
        pattern: &Pattern,
        work: impl Fn(&str) -> anyhow::Result<String> + Sync,
    ) -> anyhow::Result<()> {
        if let Some(name) = pattern.name().filter(|_| !self.format.json) {
            return output::print(format!("{name} {}.", work(name.as_str())?));
        }
        let names = pattern.require(admin)?.iter().map(|name| (name.to_string(), ())).collect();
        self.for_light_work().run(names, |name, ()| work(name))
    }

    /// For work that is mostly waiting for round trips.
    pub fn for_light_work(self) -> Self {
        Self { jobs: self.jobs.or(Some(survey::JOBS)), ..self }
    }

    /// As [`Each::run`], where the outcome for some is `settled` already. Any `summary` is printed however it ends.
    pub fn run_after<T: Send, D: Into<Done>>(
        &self,
        settled: Vec<(String, anyhow::Result<Done>)>,
        all: Vec<(String, T)>,
        work: impl Fn(&str, T) -> anyhow::Result<D> + Sync,
        summary: impl Fn(Tally) -> Option<String>,
    ) -> anyhow::Result<()> {
        let (sender, events) = mpsc::channel();
        let signals = sender.clone();
        // Half a migration is worse than one that nobody watches.
        on_stop_signals(&[SignalKind::hangup()], move || _ = signals.send(Event::Interrupted))?;
        let mut report = Report::new(&self.format, settled.len() + all.len(), &summary);
        settled.into_iter().for_each(|(name, outcome)| report.add(&name, outcome));
        let mut waiting = VecDeque::from(all);
        let (mut running, mut is_interrupted) = (BTreeSet::new(), false);
        thread::scope(|scope| {
            loop {
                while running.len() < self.jobs.unwrap_or(JOBS).into()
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

/// What has been said of the databases so far.
struct Report<'a> {
    format: &'a Format,
    count: usize,
    bar: ProgressBar,
    entries: Vec<Value>,
    tally: Tally,
    summary: &'a dyn Fn(Tally) -> Option<String>,
}

impl<'a> Report<'a> {
    fn new(format: &'a Format, count: usize, summary: &'a dyn Fn(Tally) -> Option<String>) -> Self {
        let bar = output::database_progress(count);
        Self { format, count, bar, entries: Vec::new(), tally: Tally::default(), summary }
    }

    fn add(&mut self, name: &str, outcome: anyhow::Result<Done>) {
        let is_ok = outcome.is_ok();
        let is_known = !outcome.as_ref().is_err_and(|error| error.is::<UnknownOutcome>());
        let Done { mut words, rows, was_done_already } =
            outcome.unwrap_or_else(|error| format!("failed: {error:#}").into());
        if rows.left_out > 0 {
            words += &format!("; its last {} rows are not shown", rows.left_out);
        }
        let line = output::harmless(&format!("{name}: {words}"));
        self.bar.suspend(|| {
            if was_done_already {
                return;
            }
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
        match is_ok {
            true if was_done_already => self.tally.already += 1,
            true => self.tally.done += 1,
            false => self.tally.failed += 1,
        }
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
        let summary = (self.summary)(self.tally);
        match &summary {
            Some(summary) if self.format.json => output::complain(summary),
            Some(summary) => output::print(summary)?,
            None => {}
        }
        let (failed, all) = (self.tally.failed, output::databases(self.count));
        if let Some(first) = not_begun.first() {
            let rest = not_begun.len();
            bail!(
                "it was interrupted: {failed} of {all} failed, and the {rest} from {first} on were not begun"
            );
        }
        ensure!(failed == 0, "{failed} of {all} failed");
        if self.format.json || summary.is_some() {
            Ok(())
        } else {
            output::print(format!("Done with {all}."))
        }
    }
}
