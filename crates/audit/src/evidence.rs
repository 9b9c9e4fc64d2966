//! How often each feature was really put to the test, so that a round in which one never happened cannot pass.

use std::collections::{BTreeMap, HashSet};

use pagefold_protocol::Ids;
use rusqlite::ffi::SQLITE_READONLY;

use crate::feature::Feature;
use crate::record::{Exit, Location, Micros, Mode, Move, Op, Outcome, Record, Region, Transaction};
use crate::sql;
use crate::sql::attempt::{self, Attempt};

/// How many times something happened.
#[derive(Debug)]
pub struct Count {
    /// What it is evidence of.
    pub feature: Feature,
    /// What happened.
    pub what: &'static str,
    /// How many times.
    pub times: usize,
    /// Whether the feature went untested without it. The others take luck, or a longer round.
    pub is_required: bool,
}

impl Count {
    /// Whether the round fails for the lack of it.
    pub fn is_lacking(&self) -> bool {
        self.is_required && self.times == 0
    }
}

/// The counts for each of a round's features.
pub fn count(record: &Record, sql_records: &[sql::record::Record]) -> Vec<Count> {
    let made = record
        .transactions
        .iter()
        .filter_map(|t| Some(((t.request.database.as_str(), t.made()?.version), t)));
    let round = Round { record, sql_records, makers: made.collect() };
    let counts = record.features.iter().flat_map(|&feature| {
        let rows = match feature {
            Feature::Moves => round.moves(|to| matches!(to, Location::Server(_))),
            Feature::Cells => round.moves(|to| matches!(to, Location::Cell(_))),
            Feature::TreeLocks => round.tree_locks(),
            Feature::OnlineIndexes => round.online_indexes(),
            Feature::OrderedIds => round.ordered_ids(),
            Feature::Feed => round.feed(),
            Feature::Migrations => round.migrations(),
            Feature::Relays => round.relays(),
            Feature::Purges => round.purges(),
            Feature::Promotion | Feature::LostSource => round.promotion(),
        };
        rows.into_iter().map(move |(is_required, what, times)| Count { feature, what, times, is_required })
    });
    counts.collect()
}

const REQUIRED: bool = true;
const WELCOME: bool = false;

type Rows = Vec<(bool, &'static str, usize)>;

struct Round<'a> {
    record: &'a Record,
    sql_records: &'a [sql::record::Record],
    /// By database and version.
    makers: BTreeMap<(&'a str, u64), &'a Transaction>,
}

fn end(transaction: &Transaction) -> Micros {
    transaction.answer.end.unwrap_or(Micros::MAX)
}

fn is_saved(transaction: &Transaction) -> bool {
    transaction.answer.outcome == Outcome::Committed
}

impl Round<'_> {
    fn transactions(&self, is: impl Fn(&Transaction) -> bool) -> usize {
        self.record.transactions.iter().filter(|transaction| is(transaction)).count()
    }

    fn meets_fault(&self, transaction: &Transaction) -> bool {
        !self.record.is_calm(transaction.request.start, end(transaction))
    }

    /// Whether another began in its second half, by when it was well under way, and committed just before it.
    fn was_overtaken(&self, transaction: &Transaction) -> bool {
        let Some(made) = transaction.answer.committed else { return false };
        let before =
            self.makers.get(&(transaction.request.database.as_str(), made.version.saturating_sub(1)));
        before.is_some_and(|other| other.request.start > transaction.request.start.midpoint(end(transaction)))
    }

    fn sql_commits(&self, is: impl Fn(&str) -> bool) -> usize {
        let attempts = self.sql_records.iter().flat_map(Attempt::all);
        let commits = attempts.filter(|attempt| matches!(attempt.outcome(), attempt::Outcome::Made(_)));
        commits
            .filter(|attempt| attempt.steps().any(|step| step.seemed_to_succeed() && is(&step.call.sql)))
            .count()
    }

    fn moves(&self, is_of_kind: fn(&Location) -> bool) -> Rows {
        let tried = Vec::from_iter(self.record.moves.iter().filter(|it| is_of_kind(&it.to)));
        let (calm, stormy): (Vec<&Move>, Vec<&Move>) = (tried.iter())
            .filter(|it| it.found.as_ref() == Some(&it.to))
            .partition(|it| self.record.is_calm(it.start, it.end));
        let is_beside =
            |t: &Transaction| t.made().is_some() && calm.iter().chain(&stormy).any(|it| it.meets(t));
        vec![
            (REQUIRED, "were made in a healthy cluster", calm.len()),
            (WELCOME, "were made during a fault", stormy.len()),
            (WELCOME, "failed, or were undone at once", tried.len() - calm.len() - stormy.len()),
            (REQUIRED, "commits were made while their database moved", self.transactions(is_beside)),
        ]
    }

    fn relays(&self) -> Rows {
        let relayed =
            |is: &dyn Fn(&Transaction) -> bool| self.transactions(|t| t.answer.effort.relayed > 0 && is(t));
        vec![
            (REQUIRED, "commits went through a relay", relayed(&|t| t.made().is_some())),
            (REQUIRED, "readers did", relayed(&|t| is_saved(t) && t.made().is_none())),
            (WELCOME, "of either met a fault", relayed(&|t| is_saved(t) && self.meets_fault(t))),
            (
                WELCOME,
                "had a read repeated elsewhere",
                self.transactions(|t| t.answer.effort.repeated_reads > 0),
            ),
        ]
    }

    fn tree_locks(&self) -> Rows {
        let large = |is: &dyn Fn(&Transaction) -> bool| {
            self.transactions(|t| t.answer.effort.locked_trees > 0 && t.is_large() && is(t))
        };
        vec![
            (REQUIRED, "large commits locked only their tables", large(&is_saved)),
            (REQUIRED, "of them were overtaken by a later writer", large(&|t| self.was_overtaken(t))),
            (WELCOME, "met a fault", large(&|t| is_saved(t) && self.meets_fault(t))),
            (WELCOME, "others failed or were rolled back", large(&|t| !is_saved(t))),
        ]
    }

    fn online_indexes(&self) -> Rows {
        let checks =
            self.record.transactions.iter().filter(|t| is_saved(t) && t.request.ops == [Op::CheckIntegrity]);
        let checked: HashSet<_> =
            checks.filter_map(|t| Some((&t.request.database, t.answer.committed?.version))).collect();
        let is_checked = |t: &Transaction| {
            t.answer.committed.is_some_and(|it| checked.contains(&(&t.request.database, it.version)))
        };
        let built = |is: &dyn Fn(&Transaction) -> bool| {
            self.transactions(|t| t.answer.effort.online_indexes > 0 && self.was_overtaken(t) && is(t))
        };
        vec![
            (REQUIRED, "were built while others committed", built(&|_| true)),
            (REQUIRED, "of them passed integrity_check in their first version", built(&is_checked)),
            (WELCOME, "were lone statements", built(&|t| t.request.mode == Mode::Autocommit)),
            (WELCOME, "met a fault", built(&|t| self.meets_fault(t))),
        ]
    }

    /// Only a gap shows that a writer was given a block of ids, and not the exact ones.
    fn ordered_ids(&self) -> Rows {
        let mut gaps = 0;
        for record in self.sql_records.iter().filter(|record| record.ids == Ids::Ordered) {
            let commits = BTreeMap::from_iter(Attempt::all(record).into_iter().filter_map(|attempt| {
                let attempt::Outcome::Made(version) = attempt.outcome() else { return None };
                let inserts = attempt.steps().filter(|step| step.call.assigns_id_in() == Some("orders"));
                let ids = Vec::from_iter(inserts.filter_map(|step| step.id()));
                Some((version, (*ids.first()?, *ids.last()?)))
            }));
            let leaves_gap = |(version, (_, last)): &(&u64, &(i64, i64))| {
                commits.get(&(*version + 1)).is_some_and(|(first, _)| *first > last + 1)
            };
            gaps += commits.iter().filter(leaves_gap).count();
        }
        vec![(REQUIRED, "commits left a gap after the ids of the one before", gaps)]
    }

    fn feed(&self) -> Rows {
        let runs = &self.record.feed_runs;
        let lines = || runs.iter().flat_map(|run| &run.lines);
        let commits: HashSet<_> = lines().map(|line| (line.database.as_str(), line.stamp.version)).collect();
        let makers = || commits.iter().filter_map(|commit| self.makers.get(commit));
        let exits = |exit: Exit| runs.iter().filter(|run| run.exit == exit).count();
        vec![
            (REQUIRED, "lines were compared with their commits", makers().count()),
            (WELCOME, "of those met a fault", makers().filter(|t| self.meets_fault(t)).count()),
            (WELCOME, "lines came again", lines().count() - commits.len()),
            (
                WELCOME,
                "cursors expired",
                lines().filter(|it| it.snapshot.as_deref() == Some("expired")).count(),
            ),
            (WELCOME, "feeds were killed", exits(Exit::Killed)),
            (WELCOME, "got SIGTERM", exits(Exit::Stopped)),
            (REQUIRED, "read on to the end", exits(Exit::Succeeded)),
        ]
    }

    fn migrations(&self) -> Rows {
        let runs = &self.record.migration_runs;
        let has_files = |t: &Transaction| t.answer.migrated.as_ref().is_some_and(|it| !it.files.is_empty());
        let changes_schema =
            |sql: &str| ["CREATE ", "DROP ", "ALTER "].iter().any(|verb| sql.starts_with(verb));
        vec![
            (REQUIRED, "files were applied", runs.iter().map(|run| run.applied.len()).sum()),
            (REQUIRED, "transactions looked at what those had done", self.transactions(has_files)),
            (
                WELCOME,
                "runs met a fault",
                runs.iter().filter(|it| !self.record.is_calm(it.start, it.end)).count(),
            ),
            (WELCOME, "were killed", runs.iter().filter(|run| run.exit == Exit::Killed).count()),
            (WELCOME, "had a rival", runs.windows(2).filter(|pair| pair[0].start == pair[1].start).count()),
            (WELCOME, "commits in SQL had a CREATE, DROP or ALTER", self.sql_commits(changes_schema)),
        ]
    }

    fn purges(&self) -> Rows {
        let purges = &self.record.purges;
        let stormy = purges.iter().filter(|(start, end)| !self.record.is_calm(*start, *end));
        vec![(REQUIRED, "succeeded", purges.len()), (WELCOME, "of them met a fault", stormy.count())]
    }

    fn promotion(&self) -> Rows {
        let promoted = self.record.promotion.as_ref().map_or(Micros::MAX, |it| it.end);
        let of = |region, is_after: bool, is: &dyn Fn(&Transaction) -> bool| {
            self.transactions(|t| {
                t.request.region == region && (t.request.start > promoted) == is_after && is(t)
            })
        };
        let is_read_only =
            |t: &Transaction| t.answer.failure.as_ref().is_some_and(|it| it.code & 0xff == SQLITE_READONLY);
        let is_refused_write =
            |t: &Transaction| t.appends().count() > 0 && t.answer.outcome == Outcome::Failed;
        let is_lost = |t: &Transaction| {
            let last = self.record.last_version_before_loss(&t.request.database);
            t.made().zip(last).is_some_and(|(made, last)| made.version > last)
        };
        vec![
            (
                REQUIRED,
                "reads were answered by the follower",
                of(Region::Second, false, &|t| t.answer.saw.is_some()),
            ),
            (REQUIRED, "writes were refused by it", of(Region::Second, false, &is_read_only)),
            (WELCOME, "faults hit it meanwhile", self.record.follower_faults),
            (WELCOME, "commits were lost with the source", of(Region::First, false, &is_lost)),
            (REQUIRED, "writes were refused by the old source", of(Region::First, true, &is_refused_write)),
            (
                REQUIRED,
                "commits were made after the promotion",
                of(Region::Second, true, &|t| t.made().is_some()),
            ),
        ]
    }
}
