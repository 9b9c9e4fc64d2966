//! A run's figures. `benchmarks/workloads/README.md` defines them.

use std::collections::BTreeMap;
use std::path::Path;

use serde::Serialize;

use crate::record::Run;
use crate::tally::{BANDS, Counts};
use crate::timeline::{self, SecondReport};
use crate::worker::Survey;
use crate::{Engine, Ids, Incident, Isolation, Keys, cost};

/// The figures of one run.
#[derive(Serialize)]
#[expect(missing_docs, reason = "the names are those of the JSON output, which this crate's README defines")]
pub struct Report {
    pub scenario: String,
    pub engine: &'static str,
    pub isolation: Option<Isolation>,
    pub keys: Option<Keys>,
    pub ids: Ids,
    pub mb: f64,
    pub databases: usize,
    pub processes: usize,
    pub threads: usize,
    pub threads_per_database: usize,
    pub offered: Option<f64>,
    pub seconds: f64,

    pub goodput: f64,
    pub served: f64,
    pub write_goodput: f64,
    pub abort_rate: f64,
    pub aborts: u64,
    pub write_mean_ms: f64,
    pub write_p50_ms: f64,
    pub write_p99_ms: f64,
    pub write_max_ms: f64,
    pub write_stall_ms: f64,
    pub read_p50_ms: f64,
    pub read_p99_ms: f64,
    pub read_max_ms: f64,
    pub busy_reads: u64,
    pub fewest_commits: u64,
    pub mean_commits: f64,
    pub kinds: BTreeMap<String, KindReport>,
    pub bands: Vec<BandReport>,

    pub server_cpu_us: f64,
    pub client_cpu_us: f64,
    pub cpu_us_by_role: BTreeMap<String, f64>,
    pub round_trips: f64,
    pub bytes_sent: f64,
    pub bytes_received: f64,
    pub row_share: f64,
    pub file_mb_before: f64,
    pub file_mb_after: f64,
    pub free_mb_after: f64,

    pub errors: u64,
    pub unknown: u64,
    pub unfinished: u64,
    pub dropped: u64,
    pub busy_p99_ms: f64,
    pub failures: Vec<Incident>,
    pub slow_databases: Vec<Incident>,
    pub past_reads: u64,
    pub past_failures: u64,
    pub checked: bool,
    pub violations: u64,
    pub complaints: Vec<String>,

    pub by_second: Vec<SecondReport>,
    pub apart_by_second: Vec<SecondReport>,
}

/// The figures of one kind of transaction.
#[derive(Serialize)]
pub struct KindReport {
    pub commits: u64,
    pub aborts: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

/// The figures of the databases from the `first` busiest to the `last`, where the busiest is 0.
#[derive(Serialize)]
pub struct BandReport {
    pub first: usize,
    pub last: usize,
    pub reads: KindReport,
    pub writes: KindReport,
}

impl Report {
    /// Draws the run, second by second, as SVG.
    pub fn plot(&self, path: &Path) -> anyhow::Result<()> {
        timeline::plot(&self.by_second, &self.apart_by_second, path)
    }

    pub(crate) fn new(run: Run, before: &[Survey], after: &[Survey], checked: bool) -> anyhow::Result<Self> {
        let Run { job, tally, cpu_seconds, .. } = run;
        let (mut reads, mut writes) = (Counts::default(), Counts::default());
        for kind in job.kinds()? {
            if let Some(counts) = tally.kinds.get(kind.name) {
                if kind.writes() { &mut writes } else { &mut reads }.add(counts);
            }
        }
        let seconds = job.duration.as_secs_f64();
        let commits = (reads.commits + writes.commits) as f64;
        let each = |total: f64| rounded(total / commits.max(1.0), 2);
        let cpu_us = |wanted: &dyn Fn(&str) -> bool| {
            each(
                cpu_seconds
                    .iter()
                    .filter(|(role, _)| wanted(role))
                    .fold(0.0, |sum, (_, used)| sum + used * 1e6),
            )
        };
        let mb = |surveys: &[Survey], bytes: fn(&Survey) -> i64| {
            rounded(surveys.iter().map(bytes).sum::<i64>() as f64 / 1e6, 2)
        };
        let ends = BANDS[1..].iter().chain([&usize::MAX]).map(|end| job.databases.min(*end));
        let bands = (BANDS.into_iter().zip(ends).zip(&tally.bands))
            .filter(|((first, end), _)| first < end)
            .map(|((first, end), counts)| {
                let [reads, writes] = counts.each_ref().map(KindReport::new);
                BandReport { first, last: end - 1, reads, writes }
            })
            .collect();
        Ok(Self {
            keys: job.scenario()?.takes_keys().then_some(job.keys),
            scenario: job.scenario,
            engine: job.engine.name(),
            isolation: matches!(job.engine, Engine::Postgres(_)).then_some(job.isolation),
            ids: job.ids,
            mb: job.mb,
            databases: job.databases,
            processes: job.processes,
            threads: job.threads,
            threads_per_database: job.threads_per_database.unwrap_or(job.threads),
            offered: job.rate,
            seconds,

            goodput: rounded(commits / seconds, 1),
            served: rounded((commits + tally.nothing_to_do as f64) / seconds, 1),
            write_goodput: rounded(writes.commits as f64 / seconds, 1),
            abort_rate: rounded(writes.aborts as f64 / writes.attempts.max(1) as f64, 4),
            aborts: writes.aborts,
            write_mean_ms: writes.latency.mean_ms(),
            write_p50_ms: writes.latency.quantile_ms(0.5),
            write_p99_ms: writes.latency.quantile_ms(0.99),
            write_max_ms: writes.latency.quantile_ms(1.0),
            write_stall_ms: tally.timelines[0].write_stall_ms(job.duration),
            read_p50_ms: reads.latency.quantile_ms(0.5),
            read_p99_ms: reads.latency.quantile_ms(0.99),
            read_max_ms: reads.latency.quantile_ms(1.0),
            busy_reads: reads.aborts,
            fewest_commits: tally.commits_by_thread.iter().copied().min().unwrap_or(0),
            mean_commits: rounded(commits / tally.commits_by_thread.len().max(1) as f64, 1),
            kinds: tally.kinds.into_iter().map(|(name, counts)| (name, KindReport::new(&counts))).collect(),
            bands,

            server_cpu_us: cpu_us(&|role| role != cost::CLIENT),
            client_cpu_us: cpu_us(&|role| role == cost::CLIENT),
            cpu_us_by_role: cpu_seconds.iter().map(|(role, used)| (role.clone(), each(used * 1e6))).collect(),
            round_trips: each(tally.wire.round_trips as f64),
            bytes_sent: each(tally.wire.bytes_sent as f64),
            bytes_received: each(tally.wire.bytes_received as f64),
            row_share: each(tally.wire.row_commits as f64),
            file_mb_before: mb(before, |survey| survey.file_bytes),
            file_mb_after: mb(after, |survey| survey.file_bytes),
            free_mb_after: mb(after, |survey| survey.free_bytes),

            errors: tally.errors,
            unknown: tally.unknown,
            unfinished: tally.unfinished,
            dropped: tally.dropped,
            busy_p99_ms: tally.until_busy.quantile_ms(0.99),
            failures: tally.incidents.errors(),
            slow_databases: tally.incidents.slow_databases(),
            past_reads: tally.past_reads,
            past_failures: tally.past_failures,
            checked,
            violations: tally.violations,
            complaints: tally.complaints,

            by_second: tally.timelines[0].report(job.duration),
            apart_by_second: tally.timelines[1].report(job.duration),
        })
    }
}

impl KindReport {
    fn new(counts: &Counts) -> Self {
        Self {
            commits: counts.commits,
            aborts: counts.aborts,
            p50_ms: counts.latency.quantile_ms(0.5),
            p99_ms: counts.latency.quantile_ms(0.99),
            max_ms: counts.latency.quantile_ms(1.0),
        }
    }
}

fn rounded(value: f64, decimals: i32) -> f64 {
    (value * 10_f64.powi(decimals)).round() / 10_f64.powi(decimals)
}
