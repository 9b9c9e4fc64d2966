//! What each request is, and its [`Profile`].
//!
//! A request is classified once, as it arrives, by a match that has no catch-all: [`Step::of`] for a transaction's, and
//! [`Profile::of_chore`] and [`Profile::of_cluster`] for the others. Whatever admits, charges or queues it reads the profile,
//! and does not look at the request again.

mod chores;
mod cost;
pub(crate) mod expiry;
pub(crate) mod refusal;
pub(crate) mod reply;
pub(crate) mod sizes;
mod step;

use pagefold_access::Access;
use pagefold_format::Version;
use pagefold_protocol::At;

pub use self::chores::Sought;
pub use self::cost::WAITING_BYTES;
pub use self::step::{CommitStep, Notice, Read, Staging, Step, Turn};
use crate::access::overload::{Size, Work};

/// What a request needs, what it costs, and where it waits.
#[derive(Clone, Copy)]
pub struct Profile {
    /// What the token must allow in the request's database.
    pub access: Access,
    /// The oldest version whose pages or commit the owner would read. It must be in the token's sight.
    pub reads: At,
    /// Whether it takes the newest version for the database's, as it is not once a recovery has replaced it.
    pub needs_the_present: bool,
    /// Whether it asks for a reservation, which the token must outlast.
    pub reserves: bool,
    pub owed: Owed,
    /// Whether a holder needs it in order to reclaim its lock, so that it may draw on the memory that is kept for holders.
    pub may_reclaim: bool,
    /// Whether it is held to the limit on gaps in files.
    pub may_grow_file: bool,
    /// The memory that it holds on top of its own bytes.
    pub bytes: usize,
    /// The most that its answer takes, if that is enough to be worth counting every time.
    pub answer_bytes: usize,
    /// Whether it uses its tenant's time. An honest scan or upload is all long requests, so those are paced instead.
    pub is_timed: bool,
    /// Whether it begins a transaction, and so passes through the admission queue.
    pub begins: bool,
    /// What it adds to the server's backlog. Waiting for a turn is no work.
    pub work: Option<(Work, Size)>,
    pub wait: Wait,
}

/// Who may still make a request when its token has just expired, as a step toward saving rows that have been handed out.
#[derive(Clone, Copy)]
pub enum Owed {
    Never,
    ToPredicateHolder,
    /// The holder of either kind of reservation.
    ToAnyHolder,
}

/// What can keep a request from being answered at once.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    /// It is over as soon as it has been read, and so can't pile up.
    Never,
    ForData,
    /// It goes to the sequencer, where it may stay for as long as another's transaction lasts.
    ForWriters,
}

impl Profile {
    /// The least that a request can ask.
    pub const AT_ONCE: Self = Self {
        access: Access::Read,
        reads: At::Latest,
        needs_the_present: false,
        reserves: false,
        owed: Owed::Never,
        may_reclaim: false,
        may_grow_file: false,
        bytes: 0,
        answer_bytes: 0,
        is_timed: true,
        begins: false,
        work: None,
        wait: Wait::Never,
    };

    /// The same, for a request that reads this version.
    pub fn at(self, snapshot: Version) -> Self {
        Self { reads: At::Version(snapshot), ..self }
    }
}
