use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::ensure;
use pagefold_bench::generated::{Failure, Figures, Workload, failures};
use pagefold_bench::{Driver, Ids, Job, Part, Record, Report, Scenario};
use pagefold_client::DatabaseSettings;
use serde_json::json;

use super::jobs::{positive, seconds};
use super::place::{Place, Site};
use pagefold_terminal::output::{Format, complain, print};

/// Run random schemas and mixes of transactions, and report any that collapses, starves a writer or aborts too often
///
/// A seed always gives the same workload. One that fails is printed as SQL, and the exit status is then 1.
/// benchmarks/workloads/README.md says what is generated and how it is judged.
#[derive(clap::Args)]
#[group(id = "generated")]
pub struct Args {
    /// Which workloads: seeds, or ranges such as 1-12
    #[arg(value_name = "SEED", default_value = "1-12", value_parser = seed_range)]
    seeds: Vec<RangeInclusive<u32>>,
    /// Print the workloads, and run nothing
    #[arg(long)]
    describe: bool,
    /// The counts of writers, each of which is a process
    #[arg(long, value_delimiter = ',', default_value = "1,32,200")]
    processes: Vec<usize>,
    // The gains of each value are told at `Ids` in crates/protocol/src/settings.rs.
    /// Set the databases' `ids` to this, and check ids against it
    #[arg(long, default_value = "exact")]
    ids: Ids,
    /// Run one kind of transaction alone, such as a
    #[arg(long, value_name = "KIND")]
    only: Option<String>,
    /// Seconds of traffic before counting starts
    #[arg(long, default_value = "2", value_name = "SECONDS", value_parser = seconds)]
    warmup: Duration,
    /// Seconds of counted traffic. A lone writer, who waits for nobody, gets a fifth of this and of the warm-up
    #[arg(long, default_value = "10", value_parser = positive)]
    seconds: f64,
    #[command(flatten)]
    format: Format,
    #[command(flatten, next_help_heading = "Where")]
    place: Place,
}

fn seed_range(text: &str) -> anyhow::Result<RangeInclusive<u32>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let range = first.parse()?..=last.parse()?;
    ensure!(!range.is_empty(), "write the lower seed first");
    Ok(range)
}

pub fn run(mut args: Args) -> anyhow::Result<()> {
    args.processes.sort_unstable();
    let mut seeds = args.seeds.iter().cloned().flatten();
    if args.describe {
        return seeds.try_for_each(|seed| print(&Workload::of(seed).0));
    }
    let site = args.place.prepare(args.processes.last().copied().unwrap_or(0))?;
    let mut failed = Vec::new();
    for seed in seeds {
        let (workload, scenario) = Workload::of(seed);
        if !args.passes(&site, scenario)? {
            failed.push(seed.to_string());
            if !args.format.json {
                print(format!("\n{workload}"))?;
            }
        }
    }
    ensure!(failed.is_empty(), "these seeds failed: {}", failed.join(" "));
    Ok(())
}

impl Args {
    /// Runs a workload with each count of writers, and prints a line for each.
    fn passes(&self, site: &Site, scenario: &Scenario) -> anyhow::Result<bool> {
        let (mut earlier, mut has_passed) = (Vec::new(), true);
        for &processes in &self.processes {
            for report in self.measure(site, scenario, processes)? {
                let figures = Figures::from(&report);
                let failures = failures(figures, &earlier);
                self.show(&report, &failures)?;
                has_passed &= failures.is_empty();
                earlier.push(figures);
            }
        }
        Ok(has_passed)
    }

    fn measure(&self, site: &Site, scenario: &Scenario, processes: usize) -> anyhow::Result<Vec<Report>> {
        let shortening = if processes == 1 { 5 } else { 1 };
        let job = Job {
            engine: site.engine.clone(),
            processes,
            ids: self.ids,
            only: self.only.clone(),
            warmup: self.warmup / shortening,
            duration: Duration::from_secs_f64(self.seconds) / shortening,
            ..Job::new(scenario)
        };
        let ids = match self.ids {
            Ids::Exact => pagefold_client::Ids::Exact,
            Ids::Ordered => pagefold_client::Ids::Ordered,
            Ids::Declared => pagefold_client::Ids::Declared,
            Ids::Loose => pagefold_client::Ids::Loose,
        };
        let driver = Driver { worker: &|| site.worker(), servers: site.processes()? };
        let mut record = Record::new(job.clone());
        driver.load(&mut record, Part::ALL)?;
        site.configure(&job, Part::ALL, DatabaseSettings { ids, ..DatabaseSettings::default() })?;
        driver.run(&mut record, None)?;
        driver.check(&mut record, Part::ALL)?;
        record.reports()
    }

    fn show(&self, report: &Report, failures: &[Failure]) -> anyhow::Result<()> {
        report.complaints.iter().for_each(|complaint| complain(format!("{}: {complaint}", report.scenario)));
        if self.format.json {
            let mut line = serde_json::to_value(report)?;
            line["failures"] = json!(failures);
            return print(line);
        }
        let mut verdict: Vec<_> = failures.iter().map(Failure::to_string).collect();
        if failures.contains(&Failure::Aborts) {
            let aborted = report.kinds.iter().filter(|(_, kind)| kind.aborts > 0);
            verdict.extend(
                aborted.map(|(name, kind)| format!("{name}:{}/{}", kind.aborts, kind.aborts + kind.commits)),
            );
        }
        // It can pass 1, because the count of those sent as rows includes commits that ended after the run.
        let writes_as_rows = report.row_share * report.goodput / report.write_goodput.max(f64::MIN_POSITIVE);
        print(format!(
            "{} x{:<3} {:>5.0}/s  aborts {:>4.1}%  p99 {:>5.0} ms  max {:>5.0} ms  as rows {:>3.0}%  {}",
            report.scenario,
            report.processes,
            report.goodput,
            100.0 * report.abort_rate,
            report.write_p99_ms,
            report.write_max_ms,
            100.0 * writes_as_rows.min(1.0),
            if verdict.is_empty() { "ok".into() } else { verdict.join(" ") },
        ))
    }
}
