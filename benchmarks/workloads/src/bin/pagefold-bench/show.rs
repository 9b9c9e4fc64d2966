//! Reports as lines of JSON, or as tables.

use std::path::PathBuf;

use anyhow::ensure;
use pagefold_bench::{Record, Report};

use pagefold_terminal::output::{Format, print, table};

/// A heading, and how to fill the cells below it.
type Column = (&'static str, fn(&Report) -> String);

const RUN: &[Column] = &[
    ("SCENARIO", |report| report.scenario.clone()),
    ("KEYS", |report| report.keys.map_or("-", |keys| keys.name()).into()),
    ("CLIENTS", |report| (report.processes * report.threads).to_string()),
];
const SPEED: &[Column] = &[
    ("GOODPUT/S", |report| format!("{:.0}", report.goodput)),
    ("WRITES/S", |report| format!("{:.0}", report.write_goodput)),
    ("ABORTS", |report| format!("{:.2}% ({})", report.abort_rate * 100.0, report.aborts)),
    ("WRITE MS P50/P99/MAX", |r| {
        format!("{:.2} / {:.1} / {:.0}", r.write_p50_ms, r.write_p99_ms, r.write_max_ms)
    }),
    ("READ MS P50/P99", |report| format!("{:.2} / {:.1}", report.read_p50_ms, report.read_p99_ms)),
    ("FEWEST/MEAN", |report| format!("{} / {:.0}", report.fewest_commits, report.mean_commits)),
    ("I/O ERRORS", |report| (report.errors + report.unknown).to_string()),
    ("CHECKS", |report| match (report.violations, report.checked) {
        (0, true) => "ok".into(),
        (0, false) => "not made".into(),
        _ => "FAILED".into(),
    }),
];
const COST: &[Column] = &[
    ("SERVER CPU µS", |report| format!("{:.0}", report.server_cpu_us)),
    ("CLIENT CPU µS", |report| format!("{:.0}", report.client_cpu_us)),
    ("ROUND TRIPS", |report| format!("{:.2}", report.round_trips)),
    ("BYTES SENT", |report| format!("{:.0}", report.bytes_sent)),
    ("RECEIVED", |report| format!("{:.0}", report.bytes_received)),
    ("AS ROWS", |report| format!("{:.0}%", 100.0 * report.row_share)),
    ("FILES MB", |r| {
        format!("{:.1} to {:.1}, {:.1} free", r.file_mb_before, r.file_mb_after, r.free_mb_after)
    }),
];

#[derive(clap::Args)]
#[group(id = "show")]
pub struct Args {
    #[command(flatten)]
    format: Format,
    /// Draw the last run's throughput and latency, second by second
    #[arg(long, value_name = "FILE.svg")]
    plot: Option<PathBuf>,
}

pub struct Reports<'a> {
    args: &'a Args,
    reports: Vec<Report>,
}

impl<'a> Reports<'a> {
    pub fn new(args: &'a Args) -> Self {
        Self { args, reports: Vec::new() }
    }

    pub fn add(&mut self, record: Record) -> anyhow::Result<()> {
        record.reports()?.into_iter().try_for_each(|report| self.add_one(report))
    }

    fn add_one(&mut self, report: Report) -> anyhow::Result<()> {
        for complaint in &report.complaints {
            eprintln!("{}: {complaint}", report.scenario);
        }
        // Conflicts are routine, and only the JSON has them.
        for it in report.failures.iter().filter(|it| !it.words.starts_with("busy")) {
            let [from, to] = it.seconds;
            eprintln!(
                "{}: {} times from second {from} to {to}, first in database {}: {}",
                report.scenario, it.count, it.database, it.words
            );
        }
        if self.args.format.json {
            print(serde_json::to_string(&report)?)?;
        }
        self.reports.push(report);
        Ok(())
    }

    pub fn finish(self) -> anyhow::Result<()> {
        if !self.args.format.json && !self.reports.is_empty() {
            print(format!("{}\n\nFor each committed transaction:\n{}", self.table(SPEED), self.table(COST)))?;
        }
        if let Some((path, report)) = self.args.plot.as_ref().zip(self.reports.last()) {
            report.plot(path)?;
        }
        let violations: u64 = self.reports.iter().map(|report| report.violations).sum();
        ensure!(violations == 0, "{violations} answers or checks were wrong");
        Ok(())
    }

    fn table(&self, figures: &[Column]) -> String {
        let columns = || RUN.iter().chain(figures);
        let header = columns().map(|(heading, _)| heading.to_string()).collect();
        let rows = self.reports.iter().map(|report| columns().map(|(_, cell)| cell(report)).collect());
        table([header].into_iter().chain(rows))
    }
}
