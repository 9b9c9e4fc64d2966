//! Numbered terms, by which a follower is promoted without its source. This has no I/O and no clock.
//!
//! 1. The follower [issues](Issued) each term to one `pagefold follow`, its [`Holder`], and none once it is promoted.
//! 2. The source stores the term. From then on only the holder's signs [vouch](KnownTerm) for its writes, until the holder says
//!    farewell or a later term is stored. A sign names a moment that the server itself has given out, so a late one is worth less.
//! 3. A holder that has been given no moment for longer than one is good for *gives its term up*. It never signs or ends it again.
//! 4. The follower is promoted by one swap, on the condition that its newest term is given up.
//!
//! Times are microseconds of one machine's uptime. `tests/terms.rs` searches these rules for two histories, and
//! journal/terms.md says why they are so.

mod holder;
mod known_term;

use pagefold_format::Timestamp;
use serde::{Deserialize, Serialize};

pub use self::holder::Holder;
pub use self::known_term::{KnownTerm, Look, Pulse};
use super::{DOWN_AFTER, Doubt};

/// A moment that is vouched for lets a server take writes for this long.
pub const GOOD_FOR: u64 = DOWN_AFTER.as_micros() as u64;
/// A holder that has been missed for this long is silent.
pub const SILENT_AFTER: u64 = GOOD_FOR / 4;

/// The right of one `follow` to keep a source going.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term {
    /// It is higher than any that the follower or the source has had.
    pub number: u64,
    /// Random for each start of a command. Only admins see it.
    pub holder: [u8; 16],
}

/// What a source keeps of its newest term. Later news compares higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tenure {
    /// Which that is.
    pub term: Term,
    /// Whether it is sure never to be given up, so that the source needs no signs.
    pub has_ended: bool,
}

/// The term that a source needs signs of.
pub fn in_force(tenure: Option<Tenure>) -> Option<Term> {
    tenure.filter(|it| !it.has_ended).map(|it| it.term)
}

/// What a follower keeps of its newest term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issued {
    /// Which that is.
    pub term: Term,
    /// How often its holder has said that it is given up. Only a running one raises this, and no store that was put back.
    pub attestations: u64,
    /// The follower's date when it last heard from the holder.
    pub noted: Timestamp,
}

impl Issued {
    /// The term after the `newest`, for a source whose own newest has the number `above`.
    pub fn next(newest: Option<Self>, above: u64, holder: [u8; 16], noted: Timestamp) -> Self {
        let number = newest.map_or(above, |it| it.term.number.max(above)).saturating_add(1);
        Self { term: Term { number, holder }, attestations: 0, noted }
    }

    /// This, after a word from the holder of some term.
    pub fn after(self, Report { term, is_given_up }: Report, noted: Timestamp) -> Self {
        if term != self.term {
            return self;
        }
        Self { term, attestations: self.attestations + u64::from(is_given_up), noted }
    }

    /// Whether the source takes no writes, if this is the newest and `term` is what a promotion counts on.
    pub fn is_given_up(&self, term: Term) -> bool {
        self.term == term && self.attestations > 0
    }
}

/// What a holder tells the follower.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Report {
    /// Its term.
    pub term: Term,
    /// Whether it has given that up.
    pub is_given_up: bool,
}

/// What `follow` shows each server of the source.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sign {
    /// The identity of the cluster that issues its terms.
    pub follower: u64,
    /// The term that it holds. One that stands by has none.
    pub term: Option<Term>,
    /// The last [`TermStatus::moment`] that this server has given it.
    pub after: Option<Doubt>,
}

/// What one server of a source knows of the terms.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TermStatus {
    /// The newest that it has found in its commit store.
    pub tenure: Option<Tenure>,
    /// Whether it has seen that in every group.
    pub is_everywhere: bool,
    /// Whether a term is in force whose holder it has heard lately.
    pub is_heard: bool,
    /// Whether it knows of the follower that was named.
    pub is_paired: bool,
    /// Whether the source can store a term. It can't until its upgrade to version 8 is complete.
    pub takes_terms: bool,
    /// When it answered.
    pub moment: Doubt,
}

impl TermStatus {
    /// Whether the source has stored that it needs no more signs of a term.
    pub fn is_past(&self, term: Term) -> bool {
        self.tenure > Some(Tenure { term, has_ended: false })
    }

    /// What the number of a new term must be above.
    pub fn number(&self) -> u64 {
        self.tenure.map_or(0, |it| it.term.number)
    }
}
