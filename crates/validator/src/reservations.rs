//! Rule 11: promises that a transaction's commit will meet no conflict.
//!
//! A *reservation* is either the exclusive lock on the database, or a *predicate lock*: an enforced lock on what one
//! statement will read. It is granted only if its holder could commit now, and from then on every commit that might
//! change that is refused. Who is let ask, and whether a refused commit waits, is the scheduler's business.
//!
//! The holder of a predicate lock may *convert* it, if the owner can't afford to make its changes. Nobody else then
//! commits, other holders included, until it has made those changes in the newest version and committed the pages.
//! They hold no other change than its predicate lock foretold, so the other predicate locks stay whole.
//!
//! A reservation ends with its holder's transaction, or when its holder falls silent or dies. Nothing else ends it. A holder
//! whose link ends may have died or not, so it has a short time to come back over another.

use std::time::{Duration, Instant};

use pagefold_format::tree::WorkBudget;
use pagefold_protocol::rows::{MaxRowid, Rows};

pub use pagefold_protocol::transaction::RESERVATION_TIMEOUT;

use super::{PredicateSet, Rejection, WriterId};

/// Timeouts are looked at every second. After a longer gap than this, it is the owner that has not been listening.
pub const LONGEST_GAP: Duration = Duration::from_millis(1500);
/// How long a holder has to connect again. The others wait as long for one that has died.
pub const RECONNECT_TIMEOUT: Duration = Duration::from_millis(1500);

/// Each commit is compared with all predicate locks that are out. These limit that work.
const MOST_AT_ONCE: usize = 512;
const MOST_PARTS: usize = 8192;

/// What a reservation keeps as it is.
#[derive(Debug)]
pub enum Scope {
    Database,
    Statement(PredicateSet),
}

#[derive(Debug)]
struct Reservation {
    holder: WriterId,
    scope: Scope,
    is_converted: bool,
    /// When its holder was last heard from, or lost its link.
    heard: Instant,
    has_link: bool,
}

/// The reservations that are out: one lock, or any number of predicate locks that can't disturb each other.
#[derive(Default)]
pub struct Reservations {
    granted: Vec<Reservation>,
    /// How many callers have asked that no more be granted.
    suspensions: usize,
    last_expiry: Option<Instant>,
    /// The ids of the predicate locks that have timed out since [`Reservations::take_lapsed`].
    lapsed: Vec<(WriterId, Vec<MaxRowid>)>,
}

impl Scope {
    /// Yes, too, if the work budget runs out.
    fn excludes(&self, other: &Self, work_budget: &mut WorkBudget) -> bool {
        match (self, other) {
            (Self::Statement(one), Self::Statement(other)) => {
                one.disturbs(other, work_budget) || other.disturbs(one, work_budget)
            }
            _ => true,
        }
    }

    fn predicates(&self) -> Option<&PredicateSet> {
        if let Self::Statement(predicates) = self { Some(predicates) } else { None }
    }
}

impl Reservations {
    /// Whether nobody has one.
    pub fn is_empty(&self) -> bool {
        self.granted.is_empty()
    }

    /// Whether this writer has one.
    pub fn is_held_by(&self, writer: WriterId) -> bool {
        self.granted.iter().any(|it| it.holder == writer)
    }

    /// Whether this writer has a predicate lock, converted or not.
    pub fn has_predicate_lock(&self, writer: WriterId) -> bool {
        self.granted.iter().any(|it| it.holder == writer && it.scope.predicates().is_some())
    }

    /// Whether it has yet to convert that.
    pub fn may_convert(&self, writer: WriterId) -> bool {
        self.has_predicate_lock(writer) && self.converter() != Some(writer)
    }

    /// The writer who has converted its predicate lock. There is one at most.
    pub fn converter(&self) -> Option<WriterId> {
        self.granted.iter().find(|it| it.is_converted).map(|it| it.holder)
    }

    /// Converts a writer's predicate lock, unless it has done so already.
    pub fn convert(&mut self, writer: WriterId) -> Result<(), Rejection> {
        self.check_converter(writer)?;
        let own = self.granted.iter_mut().find(|it| it.holder == writer && it.scope.predicates().is_some());
        own.map(|it| it.is_converted = true).ok_or(Rejection::Unreservable)
    }

    /// The writers that have one.
    pub fn holders(&self) -> impl Iterator<Item = WriterId> {
        self.granted.iter().map(|it| it.holder)
    }

    /// What the holders of predicate locks count on for their ids.
    pub(super) fn max_rowids(&self) -> impl Iterator<Item = &MaxRowid> {
        self.predicate_sets().flat_map(PredicateSet::max_rowids)
    }

    /// Whether a reservation could be granted beside those that are out.
    pub(super) fn check_request(&self, writer: WriterId, scope: &Scope) -> Result<(), Rejection> {
        if self.suspensions > 0 {
            return Err(Rejection::Suspended);
        }
        self.check_converter(writer)?;
        let parts: usize = self.predicate_sets().map(PredicateSet::parts).sum();
        if self.granted.len() >= MOST_AT_ONCE || parts >= MOST_PARTS || self.is_held_by(writer) {
            return Err(Rejection::Unreservable);
        }
        let work_budget = &mut { WorkBudget::RANGES };
        refuse_for(self.granted.iter().find(|it| it.scope.excludes(scope, work_budget)))
    }

    /// Grants what has just been checked.
    pub(super) fn grant(&mut self, holder: WriterId, scope: Scope, now: Instant) {
        // Or a pause that came before the first look at the timeouts would go unseen.
        self.last_expiry.get_or_insert(now);
        self.granted.push(Reservation { holder, scope, is_converted: false, heard: now, has_link: true });
    }

    /// Whether a commit leaves every other writer's reservation whole. One with no changes to rows writes pages.
    pub(super) fn check_commit(&self, writer: WriterId, rows: &Rows) -> Result<(), Rejection> {
        if self.converter().is_some() {
            return self.check_converter(writer);
        }
        let mut others = self.granted.iter().filter(|it| it.holder != writer).peekable();
        // What a holder has foretold was compared with each of the others when the later of the two was granted.
        let foretells =
            |own: &Reservation| own.scope.predicates().is_some_and(|predicates| predicates.includes(rows));
        if others.peek().is_none() || self.granted.iter().any(|it| it.holder == writer && foretells(it)) {
            return Ok(());
        }
        let (commit, work_budget) = (PredicateSet::of_commit(rows), &mut { WorkBudget::RANGES });
        refuse_for(
            others.find(|it| it.scope.predicates().is_none_or(|theirs| commit.disturbs(theirs, work_budget))),
        )
    }

    /// Ends a writer's, if it has one.
    pub fn release(&mut self, writer: WriterId) {
        self.granted.retain(|it| it.holder != writer);
    }

    /// A writer has been heard from.
    pub fn renew(&mut self, writer: WriterId, now: Instant) {
        self.granted.iter_mut().filter(|it| it.holder == writer).for_each(|it| it.heard = now);
    }

    /// Nobody's silence so far counts, since it is the owner that could not be reached.
    pub fn excuse_all(&mut self, now: Instant) {
        self.granted.iter_mut().for_each(|it| it.heard = now);
    }

    /// A writer has lost its link, and may come back over another.
    pub fn await_reconnection(&mut self, writer: WriterId, now: Instant) {
        for own in self.granted.iter_mut().filter(|it| it.holder == writer) {
            (own.heard, own.has_link) = (now, false);
        }
    }

    /// Whether it has yet to.
    pub fn has_lost_link(&self, writer: WriterId) -> bool {
        self.granted.iter().any(|it| it.holder == writer && !it.has_link)
    }

    /// It has done so, and is now known as `new`.
    pub fn transfer(&mut self, old: WriterId, new: WriterId, now: Instant) {
        self.release(new);
        for own in self.granted.iter_mut().filter(|it| it.holder == old) {
            (own.holder, own.heard, own.has_link) = (new, now, true);
        }
    }

    /// Ends the reservations of those who have been silent for longer than `timeout`, and returns who they are.
    pub fn expire(&mut self, timeout: Duration, now: Instant) -> Vec<WriterId> {
        if self.last_expiry.is_some_and(|last| now > last + LONGEST_GAP) {
            self.excuse_all(now);
        }
        self.last_expiry = Some(now);
        let has_lapsed =
            |it: &mut Reservation| now > it.heard + if it.has_link { timeout } else { RECONNECT_TIMEOUT };
        let note = |it: Reservation| {
            self.lapsed.extend(it.scope.predicates().map(|own| (it.holder, own.max_rowids().to_vec())));
            it.holder
        };
        self.granted.extract_if(.., has_lapsed).map(note).collect()
    }

    /// The holders of the predicate locks that have so ended since the last call, and the ids that they counted on.
    pub fn take_lapsed(&mut self) -> Vec<(WriterId, Vec<MaxRowid>)> {
        std::mem::take(&mut self.lapsed)
    }

    /// Grants none until there has been a [`Reservations::resume`] for each call of this.
    pub fn suspend(&mut self) {
        self.suspensions += 1;
    }

    /// Undoes one [`Reservations::suspend`].
    pub fn resume(&mut self) {
        self.suspensions = self.suspensions.checked_sub(1).expect("granting was suspended");
    }

    /// Panics unless every holder could commit whatever the others do.
    pub(super) fn check_invariants(&self) {
        assert!(self.granted.iter().filter(|it| it.is_converted).count() <= 1, "two locks are converted");
        for (place, one) in self.granted.iter().enumerate() {
            for other in &self.granted[..place] {
                assert_ne!(one.holder, other.holder, "a writer has two reservations");
                let clash = one.scope.excludes(&other.scope, &mut { WorkBudget::UNLIMITED });
                assert!(!clash, "{one:?} was granted beside {other:?}");
            }
        }
    }

    fn check_converter(&self, writer: WriterId) -> Result<(), Rejection> {
        refuse_for(self.granted.iter().find(|it| it.is_converted && it.holder != writer))
    }

    fn predicate_sets(&self) -> impl Iterator<Item = &PredicateSet> {
        self.granted.iter().filter_map(|it| it.scope.predicates())
    }
}

fn refuse_for(obstacle: Option<&Reservation>) -> Result<(), Rejection> {
    obstacle.map_or(Ok(()), |it| Err(Rejection::Reserved(it.holder)))
}
