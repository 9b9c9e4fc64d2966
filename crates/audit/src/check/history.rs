//! One database's transactions, laid beside the lists that it ended with.
//!
//! Lists only grow, so the last reading of a list is its whole history, and each acknowledged append has
//! a version. Any read can therefore be placed: it is right at some run of versions, or at none.

use std::collections::{BTreeMap, HashMap};

use crate::record::{Element, Key, Micros, Mode, Op, Outcome, Record, Stamp, Transaction};

/// One list as one transaction read it, without that transaction's own appends.
pub struct Sighting<'a> {
    /// The part of the final list that it saw.
    pub seen: &'a [Element],
    /// The part that it did not see.
    pub unseen: &'a [Element],
}

/// Why a read fits no version.
pub enum Misread {
    /// It did not end with the transaction's own appends.
    OwnWrites(String),
    /// The final list does not begin with it.
    Diverged(String),
}

/// The versions at which all of a transaction's reads are right: none if `first > last`.
#[derive(Clone, Copy)]
pub struct Span {
    pub first: u64,
    pub last: u64,
}

impl Span {
    pub fn contains(self, version: u64) -> bool {
        (self.first..=self.last).contains(&version)
    }
}

impl std::fmt::Display for Span {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "saw an append of version {}", self.first)?;
        if self.last < u64::MAX { write!(f, " and missed one of version {}", self.last + 1) } else { Ok(()) }
    }
}

pub struct History<'a> {
    pub record: &'a Record,
    pub database: &'a str,
    /// In the order that they began.
    pub transactions: Vec<&'a Transaction>,
    /// Where each of those transactions' reads place it.
    pub spans: Vec<Result<Span, Misread>>,
    /// What the survey found, if one succeeded.
    pub lists: Option<BTreeMap<Key, &'a [Element]>>,
    /// Who tried to append each element, and to which list.
    pub writers: HashMap<Element, (Key, &'a Transaction)>,
    /// The version of each acknowledged append.
    pub versions: HashMap<Element, u64>,
    /// The newest version known to any client, as each transaction ended.
    known: Vec<(Micros, u64)>,
}

impl<'a> History<'a> {
    pub fn new(record: &'a Record, database: &'a str) -> Self {
        let transactions: Vec<_> =
            record.transactions.iter().filter(|t| t.request.database == database).collect();
        // A survey that read every list is of use even if it then found the database damaged.
        let is_survey = |t: &&&Transaction| {
            let reads = t.request.ops.iter().filter(|op| matches!(op, Op::Read(..)));
            t.request.mode == Mode::Survey && t.answer.reads.len() == reads.count()
        };
        let lists = transactions.iter().rfind(is_survey).map(|&survey| {
            let lists = survey.answer.reads.iter().flat_map(|(_, lists)| lists);
            lists.map(|(key, list)| (*key, list.as_slice())).collect()
        });
        let (mut writers, mut versions, mut known) = (HashMap::new(), HashMap::new(), Vec::new());
        for &transaction in &transactions {
            for (key, element) in transaction.appends() {
                writers.insert(element, (key, transaction));
                versions.extend(transaction.made().map(|stamp| (element, stamp.version)));
            }
            known.extend(transaction.answer.end.zip(stamps(transaction).map(|stamp| stamp.version).max()));
        }
        running_maximum(&mut known);

        let mut history =
            Self { record, database, transactions, spans: Vec::new(), lists, writers, versions, known };
        history.spans = history.transactions.iter().map(|transaction| history.span(transaction)).collect();
        history
    }

    /// The newest version that any client had been told of before `moment`.
    pub fn known_before(&self, moment: Micros) -> u64 {
        newest_before(&self.known, moment)
    }

    /// Whether a transaction must see all that was acknowledged before it began, in either region.
    pub fn is_current(&self, transaction: &Transaction) -> bool {
        let may_have_written = transaction.appends().next().is_some()
            && matches!(transaction.answer.outcome, Outcome::Committed | Outcome::Unknown);
        transaction.is_fresh() && (self.record.takes_writes(transaction) || may_have_written)
    }

    /// Whether the survey found this element in this list.
    pub fn holds(&self, key: Key, element: Element) -> bool {
        self.lists.as_ref().and_then(|lists| lists.get(&key)).is_some_and(|list| list.contains(&element))
    }

    /// The transactions whose reads fit the final lists, each with its span.
    pub fn placed(&self) -> impl Iterator<Item = (&'a Transaction, Span)> {
        self.transactions.iter().zip(&self.spans).filter_map(|(&t, span)| Some((t, *span.as_ref().ok()?)))
    }

    fn span(&self, transaction: &Transaction) -> Result<Span, Misread> {
        let mut span = Span { first: 0, last: u64::MAX };
        self.sightings(transaction, |Sighting { seen, unseen }| {
            // Versions rise along a list, which `serializable` checks, so the nearest known ones decide.
            let version = |element| self.versions.get(element).copied();
            span.first = span.first.max(seen.iter().rev().find_map(version).unwrap_or(0));
            span.last = span
                .last
                .min(unseen.iter().find_map(version).map_or(u64::MAX, |next| next.saturating_sub(1)));
        })?;
        Ok(span)
    }

    /// Visits every list in every range that a transaction read, those that it found absent too.
    pub fn sightings(
        &self,
        transaction: &Transaction,
        mut visit: impl FnMut(Sighting<'a>),
    ) -> Result<(), Misread> {
        let Some(lists) = &self.lists else { return Ok(()) };
        let ops = &transaction.request.ops;
        for (position, found) in &transaction.answer.reads {
            let Some(&(Op::Read(from, to) | Op::Repack(from, to))) = ops.get(*position) else { continue };
            let mut read: BTreeMap<Key, &[Element]> =
                lists.range(from..=to).map(|(&key, _)| (key, &[][..])).collect();
            read.extend(found.iter().map(|(key, list)| (*key, list.as_slice())));
            for op in ops[..*position].iter().rev() {
                if let Op::Append(key, element, _) = *op
                    && (from..=to).contains(&key)
                {
                    let list = read.entry(key).or_default();
                    *list = list.strip_suffix(&[element]).ok_or_else(|| {
                        Misread::OwnWrites(format!("appended {element} to list {key}, then read {list:?}"))
                    })?;
                }
            }
            for (key, seen) in read {
                let list = lists.get(&key).copied().unwrap_or_default();
                if !list.starts_with(seen) {
                    return Err(Misread::Diverged(format!(
                        "read list {key} as {seen:?}, but it ended as {list:?}"
                    )));
                }
                let (seen, unseen) = list.split_at(seen.len());
                visit(Sighting { seen, unseen });
            }
        }
        Ok(())
    }
}

/// Every version that a transaction was told of.
pub fn stamps(transaction: &Transaction) -> impl Iterator<Item = Stamp> {
    transaction.answer.saw.into_iter().chain(transaction.answer.committed)
}

/// Sorts versions by when they were learned, and raises each to the newest so far.
pub fn running_maximum(versions: &mut [(Micros, u64)]) {
    versions.sort_unstable();
    let mut newest = 0;
    for (_, version) in versions {
        newest = newest.max(*version);
        *version = newest;
    }
}

/// The newest version that was learned before `moment`, in a [`running_maximum`].
pub fn newest_before(versions: &[(Micros, u64)], moment: Micros) -> u64 {
    versions[..versions.partition_point(|&(end, _)| end < moment)].last().map_or(0, |&(_, version)| version)
}
