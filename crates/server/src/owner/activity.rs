//! What an owner tells an operator about its database.

use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;

use pagefold_format::{PageNo, schema};
use pagefold_protocol::admin::{Activity, Usage};
use pagefold_protocol::fallbacks::{StatementCounts, ValidationReport};
use pagefold_protocol::rows::{MaxRowid, Rows};
use pagefold_protocol::usage::Load;

use super::Owner;
use super::serial::questions::{AddReport, Scheduling, Trees, Validation};

/// How many trees are reported one by one. The totals count all.
const MOST_TREES: usize = 16;

/// The most tables with AUTOINCREMENT that are remembered.
const MOST_AUTOINCREMENT_TABLES: usize = 256;

/// What is counted of a commit once it has been ordered.
pub struct Form {
    is_rows: bool,
    autoincrement_tables: Vec<PageNo>,
}

impl Form {
    pub fn of(rows: &Rows) -> Self {
        let tables = rows.max_rowids.iter().filter_map(|max_rowid| match max_rowid {
            MaxRowid::Exactly(counter, _) | MaxRowid::AtMost(counter, _) if counter.sequence.is_some() => {
                Some(counter.table)
            }
            _ => None,
        });
        Self { is_rows: !rows.changes.is_empty(), autoincrement_tables: tables.collect() }
    }

    pub fn count_in(self, report: &mut ValidationReport) {
        report.row_commits += u64::from(self.is_rows);
        report.page_commits += u64::from(!self.is_rows);
        let known = &mut report.autoincrement_tables;
        for table in self.autoincrement_tables {
            if known.len() < MOST_AUTOINCREMENT_TABLES && !known.contains(&table) {
                known.push(table);
            }
        }
    }
}

impl Owner {
    /// How its writers have been validated.
    pub fn validation(&self) -> ValidationReport {
        self.ask(Validation)
    }

    /// Adds a client's report, and logs each obstacle the first time that it is told of.
    pub fn add_report(&self, report: &StatementCounts) {
        for obstacle in self.ask(AddReport(report)) {
            let (database, reason, remedy) =
                (&self.ownership.listing.name, obstacle.reason(), obstacle.remedy());
            tracing::warn!(%database, "a connection is validated by pages, because {reason}. {remedy}");
        }
    }

    pub fn gauges(&self) -> pagefold_sequencer::Gauges {
        self.ask(Scheduling)
    }

    /// The counts alone, which takes no I/O.
    pub fn totals(&self) -> Activity {
        let (head, usage) = (self.history.head(), self.history.usage());
        let trees = self.ask(Trees);
        Activity {
            name: self.ownership.listing.name.clone(),
            epoch: self.history.epoch(),
            version: head.version,
            size: head.shape.file_size(),
            stored_bytes: usage.pack_bytes,
            unfolded_commits: usage.unfolded_commits,
            waits: trees.iter().map(|tree| tree.waits).sum(),
            waited: trees.iter().map(|tree| tree.waited).sum(),
            conflicts: trees.iter().map(|tree| tree.conflicts).sum(),
            trees: Vec::new(),
        }
    }

    pub fn total_load(&self) -> Load {
        let counts = [
            &self.served.traffic.reads,
            &self.served.traffic.answer_bytes,
            &self.served.traffic.request_bytes,
        ];
        let [reads, bytes_read, bytes_written] = counts.map(|count| count.load(Relaxed));
        let writes = self.history.head().version.0.saturating_sub(self.history.inherited().0);
        Load {
            since: self.served.traffic.since,
            reads,
            writes,
            bytes_read,
            bytes_written,
            work: self.served.work_time.total(),
        }
    }

    /// Whether a large commit is sending its pages ahead.
    pub fn has_uploads(&self) -> bool {
        self.uploads.count() > 0
    }

    pub async fn usage(&self) -> Usage {
        Usage { activity: self.activity().await, load: Some(self.total_load()) }
    }

    /// The counts, and the trees that account for most of them.
    pub async fn activity(&self) -> Activity {
        let mut activity = self.totals();
        let mut trees = self.ask(Trees);
        trees.sort_by_key(|tree| Reverse((tree.waited, tree.conflicts)));
        trees.truncate(MOST_TREES);
        let mut names = self
            .served
            .reader
            .name_trees(trees.iter().map(|tree| tree.root).collect(), activity.version)
            .await;
        for tree in trees {
            let name = names.remove(&tree.root).or_else(|| schema::describe(tree.root, |_| None));
            activity.trees.push((name.unwrap_or_else(|| format!("the tree at page {}", tree.root.0)), tree));
        }
        activity
    }
}
