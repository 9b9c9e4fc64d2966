//! What drivers learn about a set of databases. The records of many machines merge into one.

use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::ids::IdLog;
use crate::tally::{Ledger, Tally};
use crate::worker::Survey;
use crate::{Ids, Job, Report};

/// Some or all of: the databases before any traffic, the runs on them, and their checks afterwards.
#[derive(Serialize, Deserialize)]
pub struct Record {
    pub(crate) job: Job,
    pub(crate) before: BTreeMap<usize, Survey>,
    pub(crate) runs: Vec<Run>,
    /// Each with the invariants that it breaks.
    pub(crate) after: BTreeMap<usize, (Survey, Vec<String>)>,
    /// When each of those checks began, at the earliest.
    #[serde(default)]
    pub(crate) checked_from: BTreeMap<usize, SystemTime>,
    /// When the last driver with traffic had all of its answers.
    #[serde(default)]
    pub(crate) quiet_from: Option<SystemTime>,
}

/// The traffic that began at one time.
#[derive(Serialize, Deserialize)]
pub(crate) struct Run {
    pub job: Job,
    pub start: SystemTime,
    pub tally: Tally,
    pub cpu_seconds: BTreeMap<String, f64>,
}

impl Record {
    /// A record of nothing yet.
    pub fn new(job: Job) -> Self {
        let (before, runs, after, checked_from, quiet_from) = Default::default();
        Self { job, before, runs, after, checked_from, quiet_from }
    }

    /// Adds what another driver learned of the same databases. A check that began before every run had ended is dropped, since
    /// it could take a later commit for a lost one.
    pub fn merge(&mut self, other: Self) -> anyhow::Result<()> {
        let databases = |job: &Job| anyhow::Ok((job.database_name(0)?, job.databases));
        ensure!(databases(&self.job)? == databases(&other.job)?, "the records are of different databases");
        for (number, survey) in other.before {
            let balance = self.before.entry(number).or_insert_with(|| survey.clone()).balance;
            ensure!(balance == survey.balance, "the records disagree on how database {number} began");
        }
        for run in other.runs {
            match self.runs.iter_mut().find(|ours| ours.start == run.start) {
                Some(ours) => ours.merge(run)?,
                None => self.runs.push(run),
            }
        }
        self.runs.sort_by_key(|run| run.start);
        self.after.extend(other.after);
        self.checked_from.extend(other.checked_from);
        self.quiet_from = self.quiet_from.max(other.quiet_from);
        self.after.retain(|number, _| self.checked_from.get(number).copied() >= self.quiet_from);
        Ok(())
    }

    /// One report for each run. The checks cover all the runs together, so each reports what they found.
    pub fn reports(self) -> anyhow::Result<Vec<Report>> {
        let checked = self.after.len() == self.job.databases;
        let mut complaints = self.complaints()?;
        if checked {
            complaints.extend(self.complaints_of_ids());
        }
        let before: Vec<_> = self.before.into_values().collect();
        let after: Vec<_> = self.after.into_values().map(|(survey, _)| survey).collect();
        let report = |mut run: Run| {
            complaints.iter().for_each(|complaint| run.tally.violation(complaint.clone()));
            Report::new(run, &before, &after, checked)
        };
        self.runs.into_iter().map(report).collect()
    }

    fn complaints_of_ids(&self) -> Vec<String> {
        let mut log = IdLog::default();
        self.runs.iter().for_each(|run| log.add(run.tally.ids.clone()));
        let were_loose = self.runs.iter().any(|run| run.job.ids.may_have_gaps());
        let unknown = self.runs.iter().map(|run| run.tally.unknown).sum();
        log.check_coverage(if were_loose { Ids::Loose } else { Ids::Exact }, unknown)
    }

    fn complaints(&self) -> anyhow::Result<Vec<String>> {
        let mut complaints = Vec::new();
        for (number, (survey, broken)) in &self.after {
            let before = self.before.get(number);
            let before = before.with_context(|| format!("no record has the loading of database {number}"))?;
            let moved = survey.balance - before.balance;
            let mut ledger = Ledger::default();
            self.runs.iter().filter_map(|run| run.tally.ledgers.get(number)).for_each(|run| ledger.add(*run));
            let lost = (!ledger.explains(moved)).then(|| {
                format!("commits of {:+} were acknowledged, but {moved:+} is there", ledger.acknowledged)
            });
            complaints.extend(broken.iter().chain(&lost).map(|what| format!("database {number}: {what}")));
        }
        Ok(complaints)
    }
}

impl Run {
    fn merge(&mut self, other: Self) -> anyhow::Result<()> {
        let traffic = |job: &Job| (job.scenario.clone(), job.duration);
        ensure!(
            traffic(&self.job) == traffic(&other.job),
            "drivers that start together need the same options"
        );
        let offered = |job: &Job| if job.processes == 0 { Some(0.0) } else { job.rate };
        self.job.rate = offered(&self.job).zip(offered(&other.job)).map(|(ours, theirs)| ours + theirs);
        self.job.processes += other.job.processes;
        self.job.threads = self.job.threads.max(other.job.threads);
        self.tally.add(other.tally);
        for (role, seconds) in other.cpu_seconds {
            *self.cpu_seconds.entry(role).or_default() += seconds;
        }
        Ok(())
    }
}
