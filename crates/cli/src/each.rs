//! Doing one thing to many databases, and saying how each went.

use std::sync::{Mutex, mpsc};
use std::{fmt, thread};

use anyhow::ensure;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;

use crate::output::{self, Format};

/// The context of an error after which the work may have been done. Its `ok` is null.
#[derive(Debug)]
pub struct UnknownOutcome;

impl fmt::Display for UnknownOutcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("it may have been saved, so look before you repeat it")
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

impl Each {
    /// Does all of the work though some of it fails, and fails then. `work` says in words what it did.
    pub fn run<T: Send>(
        &self,
        all: Vec<(String, T)>,
        work: impl Fn(&str, T) -> anyhow::Result<String> + Sync,
    ) -> anyhow::Result<()> {
        let count = all.len();
        let style = ProgressStyle::with_template("{bar:40} {pos}/{len} databases, {eta} left");
        let bar = ProgressBar::new(count as u64).with_style(style.expect("the template is valid"));
        let waiting = Mutex::new(all.into_iter());
        let next = || waiting.lock().expect("nothing panics with it").next();
        let (mut rows, mut failed) = (Vec::new(), 0);
        thread::scope(|scope| {
            let (report, outcomes) = mpsc::channel();
            for report in vec![report; self.jobs.into()] {
                let (next, work) = (&next, &work);
                scope.spawn(move || {
                    while let Some((name, item)) = next() {
                        _ = report.send((work(&name, item), name));
                    }
                });
            }
            for (outcome, name) in outcomes {
                let is_ok = outcome.is_ok();
                let is_known = !outcome.as_ref().is_err_and(|error| error.is::<UnknownOutcome>());
                let words = outcome.unwrap_or_else(|error| format!("failed: {error:#}"));
                let line = output::harmless(&format!("{name}: {words}"));
                // Half a migration is worse than one that nobody watches. One that is interrupted must have said how far it got.
                bar.suspend(
                    || if self.format.json { output::complain(line) } else { _ = output::print(line) },
                );
                rows.push(json!({"name": name, "ok": is_known.then_some(is_ok), "outcome": words}));
                failed += usize::from(!is_ok);
                bar.inc(1);
            }
        });
        bar.finish_and_clear();
        if self.format.json {
            rows.sort_by(|left, right| left["name"].as_str().cmp(&right["name"].as_str()));
            self.format.rows(rows)?;
        }
        ensure!(failed == 0, "{failed} of {} failed", output::databases(count));
        if self.format.json {
            Ok(())
        } else {
            output::print(format!("Done with {}.", output::databases(count)))
        }
    }
}
